#!/usr/bin/env python3
"""A seek to `oldest` skips no item that the log keeps (L7, decision 5).

A subscriber leaves offsets 0 to 5 unacknowledged. The log is undeployed with `--force`, which a used log now needs, and
deployed again. The new log drops its first two items by their time, and keeps new2 to new7. After a seek to `oldest`
the subscriber must get all six, unless the seek is refused. With --control it has acknowledged its old items.
"""

import json

from harness.cluster import Cluster, Verdict, now, options, require, require_in_time, run, until

SECONDS = 6
BODY = f'(in, out) {{ log<"{SECONDS}s", 1000>(in, out) }}'


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "400m") as c:

        def put(seq: int, values: list[str]) -> None:
            c.call("put", {"port": "gate/in", "client": "shop", "seq": seq, "values": values}).check()

        c.deploy("gate", BODY)
        c.call("seek", {"port": "gate/out", "client": "yard", "to": "oldest"}).check()
        put(1, [f"old{number}" for number in range(6)])
        for seq in range(1, 7):
            c.take("gate/out", "yard", seq).check()
        if chosen.control:
            c.call("done", {"port": "gate/out", "client": "yard", "done": 6}).check()
        c.cli("undeploy", "gate", "--force").check()
        c.deploy("gate", BODY)
        put(7, ["new0", "new1"])
        require(until(lambda: c.call("top", {}).body["connectors"][0]["bufferedItems"] == 0, 30), "no item expired")
        began, kept = now(), [f"new{number}" for number in range(2, 8)]
        put(9, kept)
        seek = c.cli("seek", "gate/out", "--client", "yard", "--to", "oldest")
        require_in_time(now() - began < SECONDS - 1, "the seek came too late")
        rest = c.cli("take", "gate/out", "--client", "yard", "--follow", "--timeout", "1s")
    got = [json.loads(line)["value"] for line in rest.out.splitlines()]
    return seek.code == 1 or set(kept) <= set(got), f"the log kept {kept}; the seek said {seek.text!r}, and gave {got}"


if __name__ == "__main__":
    run(case)
