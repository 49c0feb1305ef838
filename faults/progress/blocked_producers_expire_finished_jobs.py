#!/usr/bin/env python3
"""A job runs again only if its worker dies or is cut off for a whole lease (docs/clients.md, Workers). Producers
that a full `jobs` holds back must not keep a live worker's results and renewals out.

Three Python producers pipeline 1,000 jobs of 50 KB each, with the default window. One worker of concurrency 500
returns each job as its result. No job may run twice or fail. With --control the producers have windows of 100."""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say, until
from harness.services import python, start

PRODUCERS, JOBS = 3, 1000
PRODUCER = f"""
import sys, tidelock
writer = tidelock.connect().writer("j/in", sys.argv[1], window=int(sys.argv[2]))
for put in [writer.submit("x" * 50_000) for _ in range({JOBS})]:
    put.result()"""
WORKER = """
import asyncio, sys, tidelock.aio
async def handle(job):
    print(job.attempt)
    return job.value[:int(sys.argv[2])]
async def main():
    await (await tidelock.aio.connect().worker("j/work", "j/result", handle, concurrency=int(sys.argv[1]))).wait()
asyncio.run(main())"""
READER = """
import sys, tidelock
reader = tidelock.connect().reader(sys.argv[1], "r")
for taken in reader:
    print(taken.item.text()[-60:])
    reader.acknowledge(taken.seq)"""


def case() -> Verdict:
    args = options(lease=10, concurrency=500, result_bytes=50_000, control=False)
    with Cluster(1, heap="3g") as c:
        ports = "(in, work, result, out, failed)"
        c.deploy("j", f'{ports} {{ jobs<"", "{args.lease}s", 3, 1000>{ports} }}')
        for number in range(PRODUCERS):
            start(c, [python(), c.file(f"producer{number}.py", PRODUCER)], number, 100 if args.control else 32_768)
        time.sleep(8)
        files = {name: c.file(name, "") for name in ("out", "failed", "attempts")}
        for port in "out", "failed":
            start(c, [python(), "-u", c.file(f"{port}.py", READER)], f"j/{port}", stdout=files[port].open("w"))
        worker = [python(), "-u", c.file("worker.py", WORKER)]
        start(c, worker, args.concurrency, args.result_bytes, stdout=files["attempts"].open("w"))

        def lines(name: str) -> list[str]:
            return files[name].read_text().splitlines()

        until(lambda: len(lines("out")) + len(lines("failed")) == PRODUCERS * JOBS, 50)
        out, failed, attempts = map(lines, files)
        say(*failed[:1])
    require(attempts, "the worker got no job")
    again = sum(attempt != "1" for attempt in attempts)
    return not (again or failed), f"{len(out)} jobs left by out and {len(failed)} by failed; {again} ran again"


if __name__ == "__main__":
    run(case)
