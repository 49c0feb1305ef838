#!/usr/bin/env python3
"""A writer that asks for its kept outcomes, puts nothing and closes leaves no name at its port, in any library.

That is the documented start of a restarted writer, here for jobs that turn out to have nothing to put.
With --control the jobs do not ask. With --jobs 66000 (Java) the port fills, and refuses a new client."""

import re

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import LANGUAGES, execute

SERVICES = {
    "java": """
        var next = new java.util.concurrent.atomic.AtomicInteger();
        try (var cluster = Tidelock.connect(); var pool = Executors.newFixedThreadPool(200)) {
            for (int thread = 0; thread < 200; thread++) {
                pool.execute(() -> {
                    for (int n; (n = next.getAndIncrement()) < JOBS; ) {
                        try (var writer = cluster.writer("q/in", "job" + n)) {
                            if (ASKS == 1) writer.keptOutcomes();
                        }
                    }
                });
            }
        }""",
    "python": """
import tidelock
with tidelock.connect() as cluster:
    for n in range(JOBS):
        with cluster.writer("q/in", f"job{n}") as writer:
            if ASKS:
                writer.kept_outcomes()
""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
for (let n = 0; n < JOBS; n++) {
  const writer = await cluster.writer("q/in", { client: `job${n}` });
  if (ASKS) await writer.keptOutcomes();
  await writer.close();
}
await cluster.close();""",
}


def case() -> Verdict:
    args = options(language=LANGUAGES, control=False, jobs=10)
    source = SERVICES[args.language].replace("JOBS", str(args.jobs)).replace("ASKS", str(int(not args.control)))
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        execute(c, args.language, source, seconds=200).check()
        fresh = c.put("q/in", "last", 1, 1, timeoutMs=2000)
        left = re.findall(r"job\d+", str(c.call("inspect", {"connector": "q"}).check().body))
    return fresh.ok and not left, f"inspect lists {len(left)} of the names, and a new client's put gets {fresh}"


if __name__ == "__main__":
    run(case)
