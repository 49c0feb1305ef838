#!/usr/bin/env python3
"""A throwaway writer's name is erased on `close`, also if a rejected value has ended its session, in any library.

Each job pipelines three puts on a throwaway, of which the second is not JSON, hears all three answers, and closes.
With --control the bad value is the last, so the session goes on. With --jobs 66000 (Java) the port fills."""

import re

from harness.cluster import Cluster, Verdict, options, run
from harness.services import LANGUAGES, execute

SERVICES = {
    "java": """
        var next = new java.util.concurrent.atomic.AtomicInteger();
        try (var cluster = Tidelock.connect(); var pool = Executors.newFixedThreadPool(200)) {
            for (int thread = 0; thread < 200; thread++) {
                pool.execute(() -> {
                    while (next.getAndIncrement() < JOBS) {
                        try (var writer = cluster.writer("q/in")) {
                            var puts = List.of(TEXTS).stream().map(t -> writer.putAsync(Payload.json(t))).toList();
                            puts.forEach(put -> put.exceptionally(error -> null).join());
                        } catch (TidelockException e) {}
                    }
                });
            }
        }""",
    "python": """
import asyncio, tidelock, tidelock.aio
async def main():
    async with tidelock.aio.connect() as cluster:
        for _ in range(JOBS):
            async with await cluster.writer("q/in") as writer:
                puts = [writer.put(tidelock.Payload.json(text)) for text in [TEXTS]]
                await asyncio.gather(*puts, return_exceptions=True)
asyncio.run(main())
""",
    "typescript": """
import { connect, Payload } from "tidelock";
const cluster = connect();
for (let n = 0; n < JOBS; n++) {
  const writer = await cluster.writer("q/in");
  await Promise.allSettled([TEXTS].map((text) => writer.put(Payload.json(text))));
  await writer.close();
}
await cluster.close();""",
}


def case() -> Verdict:
    args = options(language=LANGUAGES, control=False, jobs=10)
    texts = '"1", "2", "{"' if args.control else '"1", "{", "2"'
    source = SERVICES[args.language].replace("JOBS", str(args.jobs)).replace("TEXTS", texts)
    with Cluster(1) as c:
        c.deploy("q", "(in, out) { fifo<200000>(in, out) }")
        execute(c, args.language, source, seconds=200).check()
        fresh = c.put("q/in", "last", 1, 1, timeoutMs=2000)
        left = re.findall(r"tmp-", str(c.call("inspect", {"connector": "q"}).check().body))
    return fresh.ok and not left, f"inspect lists {len(left)} throwaway names, and a new client's put gets {fresh}"


if __name__ == "__main__":
    run(case)
