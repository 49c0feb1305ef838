#!/usr/bin/env python3
"""A saved request without a timeout ends 10 s after the last sign of its client, and a `peek` only reads.
A writer dies with its leader while its put waits at a high input. A monitor peeks at the name every 2 s. A take 20 s
after the failover must find nothing. With --control nobody peeks."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, until

WRITER = """
import tidelock
put = tidelock.connect().writer("p/high", "crane").submit("of the dead")
print("sent")
put.result()
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster() as c:
        c.deploy("p", "(high, low, out) { prioritymerger(high, low, out) }")
        c.await_health()
        leader = c.leader("p")
        via = c.others(leader)[0]
        writer = services.start(c, services.command(c, "python", WRITER))
        services.hear(writer)
        time.sleep(1.5)
        c.fail("pause", leader)
        writer.kill()
        writer.wait()
        c.stop(leader, "kill")
        require(until(lambda: c.put("p/low", "probe", 1, 0, via, timeoutMs=0).status == 409, 30), "no failover")
        for _ in range(10):
            if not args.control:
                c.call("resume", {"port": "p/high", "client": "crane", "peek": True}, via).check()
            time.sleep(2)
        taken = c.take("p/out", "r", 1, via, timeoutMs=1000)
        require(taken.status in (200, 409), taken)
    return not taken.ok, f"20 s after the writer's death and the failover, a take got {taken}"


if __name__ == "__main__":
    run(case)
