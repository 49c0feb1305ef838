#!/usr/bin/env python3
"""A port's clients are served longest-waiting first (docs/semantics.md), also with a job whose lease has ended.

A library's worker is healthy and idle. A worker over HTTP has three takes waiting, gets a job, and hangs. The job's
second attempt must go to the healthy worker, which has then waited longest, and the job must leave by `out`.
With `--way buffer`, a `fifo1` lies before `work`, and the job has three tries.
With `--way failover`, nothing lies there, the job has two tries, and the leader is killed during the first.
With `--control` there is neither the buffer nor the failover.
"""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run
from harness.open_requests import Sent

PORTS = "(in, work, result, out, failed)"
WORKER = """import tidelock
tidelock.connect().worker("j/work", "j/result", lambda job: "done").wait()"""


def case() -> Verdict:
    args = options(way=("buffer", "failover"), control=False)
    jobs = 'jobs<"", "2s", 3, 10>' if args.way == "buffer" else 'jobs<"", "5s", 2, 10>'
    buffered = args.way == "buffer" and not args.control
    body = f"{jobs}(in, x, result, out, failed) fifo1(x, work)" if buffered else jobs + PORTS
    with Cluster(heap="512m") as c:
        c.deploy("j", f"{PORTS} {{ {body} }}")
        leader = c.leader("j")
        via = c.others(leader)[0]
        services.start(c, services.command(c, "python", WORKER))
        c.put("j/in", "w", 1, 1).check()
        c.take("j/out", "r", 1).check()
        time.sleep(0.5)
        takes = [Sent(c, via, "take", "j/work", "hung", seq=seq, timeoutMs=60_000) for seq in (1, 2, 3)]
        time.sleep(0.5)
        c.put("j/in", "w", 2, 2).check()
        c.take("j/out", "r", 2).check()
        time.sleep(0.5)
        c.put("j/in", "w", 3, 3).check()
        require(takes[0].answered(5), "the hung worker did not get the job")
        if args.way == "failover" and not args.control:
            time.sleep(0.5)
            c.stop(leader, "kill")
        out = c.take("j/out", "r", 3, via, timeoutMs=15_000)
        failed = c.take("j/failed", "r", 1, via, timeoutMs=500)
        attempts = [take.answer().value["attempt"] for take in takes if take.answered() and take.answer().ok]
    return out.ok, f"the hung worker got attempts {attempts}; out gave {out.value}, and failed gave {failed.value}"


run(case)
