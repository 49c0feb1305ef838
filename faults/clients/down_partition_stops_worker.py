#!/usr/bin/env python3
"""A partition that is down holds up no other: a worker goes on with the jobs of the partitions that are up.

A `jobs` has four partitions on six servers. A worker's handlers each have a job of one partition when two of that
one's servers are killed. The handlers then return. 40 jobs are put to a partition that is up, and must be done
within 20 s. With --control the same servers are killed, but only after the handlers' results have been saved."""

import json
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run
from harness.partitions import PARTITIONS, key_of, pick_victims

LATER = 40
JOBS = '(in, work, result, out, failed) { jobs<"", "3s", 3, 1000>(in, work, result, out, failed) }'
SOURCES = {
    "python": """
import os, sys, time, tidelock
def handle(job):
    if job.value["slow"]:
        os.write(1, b"busy\\n")
        while not os.path.exists(sys.argv[2]):
            time.sleep(0.05)
    return 1
with tidelock.connect() as cluster:
    cluster.worker("q/work", "q/result", handle, concurrency=int(sys.argv[1])).wait()
""",
    "typescript": """
import { connect } from "tidelock";
import { existsSync } from "node:fs";
await connect().worker("q/work", "q/result", async (job) => {
  if (job.value.slow) {
    console.log("busy");
    while (!existsSync(process.argv[3])) await new Promise((resolve) => setTimeout(resolve, 50));
  }
  return 1;
}, { concurrency: Number(process.argv[2]) });
""",
    "java": """
Tidelock.connect().worker("q/work", "q/result", Integer.parseInt(args[0]), job -> {
    if (job.value().text().contains("true")) {
        System.out.println("busy");
        while (!new java.io.File(args[1]).exists()) Thread.sleep(50);
    }
    return Payload.json("1");
}).await();
""",
}


def case() -> Verdict:
    args = options(control=False, language=("python", "typescript", "java"), concurrency=1)
    with Cluster(6, heap="400m") as c:

        def put(partition: int, jobs: int, slow: bool) -> None:
            c.cli("put", "q/in", feed=(json.dumps({"id": key_of(partition), "slow": slow}) + "\n") * jobs).check()

        def take(partition: int, jobs: int) -> int:
            return len(c.cli("take", f"q@{partition}/out", "--count", jobs, "--timeout", "20s").out.splitlines())

        c.try_deploy("q", JOBS, "--partitions", PARTITIONS, "--key", "id").check()
        victims, down, up = pick_victims(c)
        go = c.root / "go"
        put(down, args.concurrency, True)
        worker = services.start(c, services.command(c, args.language, SOURCES[args.language]), args.concurrency, go)
        for _ in range(args.concurrency):
            require(services.hear(worker) == "busy", "the worker did not begin")
        if args.control:
            go.touch()
            require(take(down, args.concurrency) == args.concurrency, "the first jobs were not done")
        for victim in victims:
            c.stop(c.index(victim), "kill")
        time.sleep(2)
        go.touch()
        put(up, LATER, False)
        done = take(up, LATER)
        require(worker.poll() is None, "the worker has ended")
        after = 0
        if done < LATER:
            c.up().check()
            after = take(up, LATER - done)
    return (
        done == LATER,
        f"while q@{down} was down, {done} of the {LATER} jobs of q@{up} were done; {after} more after its return",
    )


if __name__ == "__main__":
    run(case)
