#!/usr/bin/env python3
"""While a stored item blocks a buffer, `status --check` fails and `why` names it (docs/promises.md, "Bad items").

A buffer holds "x", to which each put is added. A put of 1 is refused, and the blockage is reported. After the
leader is killed and has returned (or --fault move, --fault change), the item still blocks, and must still be
reported.
With --control there is no such event. With --cut the item lies on another shard than the one that makes the step.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say, until
from harness.sites import pins

BODY = '(request, free, booked) { fifo<9>(free, b) binop<"a + b">(request, b, sum) fifo<9>(sum, booked) }'
BINOP = "import reo.binop;"


def case() -> Verdict:
    chosen = options(fault=("kill", "move", "change"), control=False, cut=False)
    with Cluster(3, "256m") as c:
        rules = pins(a="request sum booked", b="free b") if chosen.cut else ""
        c.try_deploy("c", BODY, parts=BINOP, rules=rules).check()
        c.put("c/free", "yard", 1, "x").check()
        require(c.put("c/request", "firm", 1, 1, timeoutMs=3000).outcome == "refused", "the put was not refused")
        require(until(lambda: c.cli("status", "--check").code == 1, 10), "the blockage was never reported")
        leader = c.leader("c", "request")
        if chosen.control:
            pass
        elif chosen.fault == "kill":
            c.stop(leader, "kill")
            time.sleep(2)
            c.up().check()
            c.await_health()
        elif chosen.fault == "move":
            c.call("move", {"connector": "c", "to": c.servers[c.others(leader)[0]].id}).check()
        else:
            c.try_deploy("c", BODY.replace("<9>(sum", "<20>(sum"), "--yes", parts=BINOP, rules=rules).check()
        passes = until(lambda: c.cli("status", "--check").code == 0, 15)
        time.sleep(3)
        passes = passes and c.cli("status", "--check").code == 0
        say(why := c.cli("why", "c/request").text)
        again = c.put("c/request", "firm", 2, 1, timeoutMs=3000)
        require(again.outcome == "refused", again)
    return (
        not passes,
        f"`status --check` passes: {passes}; `why` names the item: {'dead add' in why}; next put: {again}",
    )


if __name__ == "__main__":
    run(case)
