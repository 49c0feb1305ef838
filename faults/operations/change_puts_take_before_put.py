#!/usr/bin/env python3
"""In a history, an item's steps keep their order, though a server's clock is behind, and the history stays whole
through a change.

A connector has two queues at site a. An item is put into the first. A change then places that queue at site c,
whose server's clock is a minute behind, and the item is taken there. `history --key` must give the put before the
take. The control places both queues at c. It needs libfaketime.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say, until
from harness.sites import pins
from harness.wrong_clocks import clock_ahead

ARGS = options(control=False, behind=60)
BODY = "(in, out, x, y) { fifo<10>(in, out) fifo<10>(x, y) }"
HISTORY = "--history", "1h", "--history-key", "id", "--yes"


def case() -> Verdict:
    with Cluster(heap="512m") as cluster:
        cluster.stop(2)
        with clock_ahead(-ARGS.behind):
            cluster.up().check()
        cluster.await_health()
        cluster.try_deploy("boxes", BODY, *HISTORY, rules=pins(a="in out x y")).check()
        cluster.put("boxes/in", "gate", 1, {"id": 7}).check()
        rules = pins(c="in out x y") if ARGS.control else pins(c="in out", a="x y")
        cluster.try_deploy("boxes", BODY, *HISTORY, rules=rules).check()
        require(until(lambda: cluster.leader("boxes", "out") == 2, 40), "s3 does not lead the queue")
        cluster.take("boxes/out", "crane", 1).check()
        say(cluster.cli("history", "boxes", "--key", "7").check().text)
        steps = cluster.call("history", {"connector": "boxes", "key": 7}).check().body["steps"]
        order = [step["operations"][0]["op"] for step in steps]
        return order == ["put", "take"], f"the item's steps are in the order {order}"


if __name__ == "__main__":
    run(case)
