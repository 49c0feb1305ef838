#!/usr/bin/env python3
"""A2: a request follows failovers for its timeout. An HTTP client resumed (or was erased) well before a fault, and
nobody else uses its name. A put that it sends during the fault completes, and is not told that it was superseded."""

import time

from cluster import QUEUE, Cluster, Verdict, background, options, run, say


def case() -> Verdict:
    args = options(earlier=("resume", "forget", "nothing"), fault=("restart", "pause"))
    with Cluster() as c:
        c.deploy("q", QUEUE)
        c.await_health()
        leader = c.leader("q")
        via, third = c.others(leader)
        name = {"port": "q/in", "client": "billing"}
        if args.earlier == "forget":
            c.put("q/in", "billing", 1, "old", third).check()
        if args.earlier != "nothing":
            c.call(args.earlier, name, third).check()
        c.put("q/in", "billing", 1, "a", third).check()
        time.sleep(3)
        if args.fault == "pause":
            c.fail("pause", leader)
        else:
            c.stop(leader, "kill")
            c.stop(third, "kill")
        put = background(lambda: c.put("q/in", "billing", 2, "b", via, timeoutMs=50_000))
        if args.fault == "restart":
            time.sleep(12)
            c.up().check()
        answer = put.result()
        say("its repeat:", c.put("q/in", "billing", 2, "b", via))
        return answer.outcome == "completed", f"the put: {answer}"


if __name__ == "__main__":
    run(case)
