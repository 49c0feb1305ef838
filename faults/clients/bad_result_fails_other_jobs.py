#!/usr/bin/env python3
"""A worker reports what each handler returns, and a job runs again only if its handler throws or its worker dies or is
cut off (docs/clients.md, Workers). One job's bad result must cost no other job its result.

Eight jobs with one try end together. The result of the first passes the library's check, but not the server's: in
Python a text from `json.dumps` that has NaN, and in TypeScript the echo of a job that is nested 1,000 deep, which is
within the limit. The other seven must leave by `out`. With --control the first handler throws instead."""

from harness.cluster import Cluster, Verdict, options, require, run, say, until
from harness.services import command, start

SERVICES = {
    "python": """
import asyncio, json, sys, tidelock, tidelock.aio
async def main():
    started, all_started = [], asyncio.Event()
    async def mean(job):
        started.append(job)
        if len(started) == 8:
            asyncio.get_running_loop().call_soon(all_started.set)
        await all_started.wait()
        if job.value == 1 and sys.argv[1] == "throw":
            raise ValueError("no weights")
        return tidelock.Payload.json(json.dumps({"mean": float("nan") if job.value == 1 else 2.5}))
    await (await tidelock.aio.connect().worker("j/work", "j/result", mean, concurrency=8)).wait()
asyncio.run(main())""",
    "typescript": """
import { connect } from "tidelock";
let started = 0, go;
const allStarted = new Promise((resolve) => { go = resolve; });
await connect().worker("j/work", "j/result", async (job) => {
  if (++started === 8) go();
  await allStarted;
  if (Array.isArray(job.value) && process.argv[2] === "throw") throw new Error("too deep");
  return job.value;
}, { concurrency: 8 });""",
}


def case() -> Verdict:
    args = options(language=tuple(SERVICES), control=False)
    with Cluster(1) as c:
        c.deploy("j", '(in, work, result, out, failed) { jobs<"", "30s", 1, 100>(in, work, result, out, failed) }')
        first = "1" if args.language == "python" else "[" * 1000 + "]" * 1000
        c.cli("put", "j/in", feed="\n".join([first, *map(str, range(2, 9))]) + "\n").check()
        start(c, command(c, args.language, SERVICES[args.language]), "throw" if args.control else "return")
        failed: list[str] = []
        out: list[str] = []

        def all_left() -> bool:
            for port, lines in ("j/failed", failed), ("j/out", out):
                lines.extend(c.cli("take", port, "--follow", "--timeout", "1s").out.splitlines())
            return len(out) + len(failed) >= 8

        until(all_left, 60)
    require(len(out) + len(failed) == 8, f"{len(out) + len(failed)} of 8 jobs left")
    good = [line for line in failed if any(line.startswith(f'{{"job":{n},') for n in range(2, 9))]
    say(*(line[:250] for line in good[:1]))
    return not good, f"{len(good)} of 7 jobs whose handlers succeeded left by failed"


if __name__ == "__main__":
    run(case)
