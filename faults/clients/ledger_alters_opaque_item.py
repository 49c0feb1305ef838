#!/usr/bin/env python3
"""The example ledger saves an item's bytes as they are, in each language. With --control they are UTF-8."""

import base64

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, until


def case() -> Verdict:
    args = options(language=("typescript", "java", "python"), control=False)
    item = "Tromsø".encode("utf-8" if args.control else "latin-1")
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        c.call("put", {"port": "q/in", "client": "w", "seq": 1, "valueBase64": base64.b64encode(item).decode()}).check()
        ledger = c.file("ledger", "")
        services.start(c, services.example(c, args.language, "keep_ledger"), "q/out", ledger)
        require(until(lambda: ledger.read_bytes().endswith(b"\n"), 60), "nothing was saved")
        saved = ledger.read_bytes()
    return saved == b"1\t%b\n" % item, f"the item was {item!r}, and the ledger has {saved!r}"


if __name__ == "__main__":
    run(case)
