#!/usr/bin/env python3
"""A healthy worker keeps its leases at a `jobs` with many partitions, in every library.

There are 1,024 partitions, a lease of 5 s and one try. One worker has twice as many handlers as partitions, as the
manual advises. 100 jobs of one second each are put, and no server fails. Each must leave with its result within 30
s.
With --control there are 64 partitions."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run

JOBS = '(in, work, result, out) { jobs<"value.id", "5s", 1, 1000>(in, work, result, end, end) fifo<1000>(end, out) }'
COUNT = 100

SOURCES = {
    "python": """
import sys, time, tidelock
worker = tidelock.connect().worker("j/work", "j/result", lambda job: time.sleep(1), concurrency=int(sys.argv[1]))
print("ready")
worker.wait()
""",
    "typescript": """
import { connect } from "tidelock";
import { setTimeout as sleep } from "node:timers/promises";
const worker = await connect().worker("j/work", "j/result", () => sleep(1000), { concurrency: +process.argv[2] });
console.log("ready");
await worker.wait();
""",
    "java": """
Worker worker = Tidelock.connect().worker("j/work", "j/result", Integer.parseInt(args[0]), job -> {
    Thread.sleep(1000);
    return null;
});
System.out.println("ready");
worker.await();
""",
}


def case() -> Verdict:
    args = options(control=False, partitions=1024, language=("python", "typescript", "java"))
    partitions = 64 if args.control else args.partitions
    with Cluster(3) as c:
        c.try_deploy("j", JOBS, "--partitions", partitions, "--key", "id").check()
        worker = services.start(c, services.command(c, args.language, SOURCES[args.language]), 2 * partitions)
        require(services.hear(worker) == "ready", "the worker did not start")
        time.sleep(5)
        c.cli("put", "j/in", feed="".join(f'{{"id": {n}}}\n' for n in range(COUNT))).check()
        time.sleep(30)
        left = c.cli("take", "j/out", "--client", "audit", "--count", COUNT, "--timeout", "2s").out.splitlines()
        require(worker.poll() is None, "the worker has ended")
    failed = sum("lease expired" in line for line in left)
    done = sum('"errors"' not in line for line in left)
    return done == COUNT, f"of {COUNT} jobs, {done} were done, {failed} lost their lease, {COUNT - len(left)} wait"


if __name__ == "__main__":
    run(case)
