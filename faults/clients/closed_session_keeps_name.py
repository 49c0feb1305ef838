#!/usr/bin/env python3
"""A session that is closed without an operation leaves no name at its port, in any library.

A program opens and closes writers and readers with names of their own, some of which keep their outcomes.
In Python and TypeScript it also gives up openings of throwaways."""

import re

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import LANGUAGES, execute

SERVICES = {
    "java": """
        try (var cluster = Tidelock.connect()) {
            for (int n = 0; n < 10; n++) {
                cluster.writer("q/in", "job" + n).close();
                cluster.reader("q/out", "job" + n).close();
                cluster.writer("q/in", SessionOptions.named("job1" + n).keepingOutcomes()).close();
            }
            cluster.writer("q/in", "job99");
        }""",
    "python": """
import asyncio, tidelock.aio
async def main():
    async with tidelock.aio.connect() as cluster:
        for n in range(10):
            await (await cluster.writer("q/in", f"job{n}")).close()
            await (await cluster.reader("q/out", f"job{n}")).close()
            await (await cluster.writer("q/in", f"job1{n}", keep_outcomes=True)).close()
            opening = asyncio.create_task(cluster.writer("q/in"))
            await asyncio.sleep(n / 2000)
            opening.cancel()
        await cluster.writer("q/in", "job99")
asyncio.run(main())
""",
    "typescript": """
import { connect } from "tidelock";
for (let n = 0; n < 10; n++) {
  const cluster = connect();
  await (await cluster.writer("q/in", { client: `job${n}` })).close();
  await (await cluster.writer("q/in", { client: `job1${n}`, keepOutcomes: true })).close();
  await cluster.reader("q/out", { client: `job${n}` });
  cluster.writer("q/in").catch(() => {});
  await new Promise((resolve) => setTimeout(resolve, n));
  await cluster.close();
}""",
}


def case() -> Verdict:
    args = options(language=LANGUAGES)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        execute(c, args.language, SERVICES[args.language], seconds=60).check()
        c.put("q/in", "last", 1, 1).check()
        left = re.findall(r"job\d+|tmp-", str(c.call("inspect", {"connector": "q"}).check().body))
    return not left, f"inspect lists {len(left)} of the names"


if __name__ == "__main__":
    run(case)
