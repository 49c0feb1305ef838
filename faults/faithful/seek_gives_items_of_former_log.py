#!/usr/bin/env python3
"""A seek to a dropped offset is refused (L8), and one to a time gives no item from before that time (L7).

A subscriber leaves offsets 0 to 2 unacknowledged. The log is undeployed with `--force`, and deployed again.
--way offset: the new log gets three items and drops them by their time. A seek to offset 0 must get 410.
--way time: the subscriber seeks to the present, and the log then gets an item. It must get that alone.
With --control it has acknowledged its old items.
"""

import json
import time
from datetime import UTC, datetime

from harness.cluster import Cluster, Verdict, options, require, run, until

BODY = '(in, out) { log<"3s", 1000>(in, out) }'


def case() -> Verdict:
    chosen = options(way=("offset", "time"), control=False)
    with Cluster(1, "400m") as c:

        def put(seq: int, values: list[str]) -> None:
            c.call("put", {"port": "gate/in", "client": "shop", "seq": seq, "values": values}).check()

        c.deploy("gate", BODY)
        c.call("seek", {"port": "gate/out", "client": "yard", "to": "oldest"}).check()
        put(1, ["old0", "old1", "old2"])
        for seq in 1, 2, 3:
            c.take("gate/out", "yard", seq).check()
        if chosen.control:
            c.call("done", {"port": "gate/out", "client": "yard", "done": 3}).check()
        c.cli("undeploy", "gate", "--force").check()
        c.deploy("gate", BODY)
        time.sleep(1)
        to = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        if chosen.way == "offset":
            to = "0"
            put(4, ["new0", "new1", "new2"])
            require(until(lambda: c.call("top", {}).body["connectors"][0]["bufferedItems"] == 0, 30), "no item expired")
        seek = c.cli("seek", "gate/out", "--client", "yard", "--to", to)
        put(7 if chosen.way == "offset" else 4, ["last"])
        rest = c.cli("take", "gate/out", "--client", "yard", "--follow", "--timeout", "1s")
    got = [(item["offset"], item["value"]) for item in map(json.loads, rest.out.splitlines())]
    right = seek.code == 1 if chosen.way == "offset" else got == [(0, "last")]
    return right, f"the seek exits with {seek.code}, says {seek.text!r}, and gives {got}"


if __name__ == "__main__":
    run(case)
