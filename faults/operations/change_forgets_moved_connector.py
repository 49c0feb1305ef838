#!/usr/bin/env python3
"""`move CONNECTOR --to SERVER` "keeps it there until `move --release`" (docs/operations.md, Moving and balancing).

A queue is moved to s1, in a cluster where s4 is at the same site. s1 is restarted, and while it is down the queue's
buffer is purged, or with --by deploy made larger. Once s1 leads its shard again, the queue must run there.
With --control the purge comes before the restart.
"""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say, until


def case() -> Verdict:
    chosen = options(by=("purge", "deploy"), control=False)
    with Cluster(4, "512m") as c:

        def change() -> None:
            if chosen.by == "purge":
                result = c.cli("purge", "queue", "in->out", "--yes")
            else:
                result = c.try_deploy("queue", QUEUE.replace("1000", "2000"), "--yes")
            say(f"{chosen.by}: exit {result.code}: {result.text}")

        def leads() -> bool:
            return any(shard["leader"] == "s1" for shard in c.call("status", {}, 1).body.get("shards", []))

        def place() -> str:
            return str(
                c.call("status", {"connector": "queue"}, 1).check().body["connectors"][0]["fragments"][0]["server"]
            )

        c.await_health()
        c.deploy("queue", QUEUE)
        say(c.cli("move", "queue", "--to", "s1").check().text)
        if chosen.control:
            change()
        c.stop(0)
        time.sleep(8)
        if not chosen.control:
            change()
        c.up().check()
        require(until(leads, 90), "s1 did not get its shard back")
        until(lambda: place() == "s1", 20)
        server = place()
    return server == "s1", f"the queue that is kept on s1 runs on {server}"


if __name__ == "__main__":
    run(case)
