#!/usr/bin/env python3
"""The example service "takes each item and puts one receipt for it, however often it is killed and run".

It is given 1.6 MB of opaque bytes, well within the limit on a value, and then a plain item. It is run twice. The plain
item must get its receipt. With `--control` the first item has 1 MB.
"""

import base64

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import LANGUAGES, example, finish_or_none, start


def case() -> Verdict:
    args = options(language=LANGUAGES, control=False)
    with Cluster(1, "512m") as c:
        c.deploy("items", QUEUE)
        c.deploy("receipts", QUEUE)
        large = base64.b64encode(bytes(1_000_000 if args.control else 1_600_000)).decode()
        c.call("put", {"port": "items/in", "client": "w", "seq": 1, "valueBase64": large}).check()
        c.put("items/in", "w", 2, "plain").check()
        for _ in range(2):
            service = start(c, example(c, args.language, "issue_receipts"), "items/out", "receipts/in")
            if ended := finish_or_none(service, 5):
                say(f"the service ended with {ended.code}:", ended.text[-400:])
        served = {"receipt": 2, "for": "plain"} in c.drain("receipts/out")[0]
    return served, f"the plain item got its receipt: {served}"


run(case)
