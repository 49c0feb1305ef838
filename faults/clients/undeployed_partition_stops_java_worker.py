#!/usr/bin/env python3
"""With one partition undeployed by itself, a worker does the jobs of the others, or ends with an error, in each
library.

With --control no partition is undeployed."""

import json
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run

JOBS = '(in, work, result, out, failed) { jobs<"", "2s", 3, 1000>(in, work, result, out, failed) }'
SOURCES = {
    "java": 'Tidelock.connect().worker("j/work", "j/result", 8, job -> Payload.json("1")).await();',
    "python": 'import tidelock\ntidelock.connect().worker("j/work", "j/result", lambda job: 1, concurrency=8).wait()',
    "typescript": 'import { connect } from "tidelock";\n'
    'await connect().worker("j/work", "j/result", async () => 1, { concurrency: 8 });',
}


def case() -> Verdict:
    args = options(control=False, language=tuple(SOURCES))
    with Cluster(1, heap="512m") as c:
        c.try_deploy("j", JOBS, "--partitions", 4, "--key", "id").check()
        worker = services.start(c, services.command(c, args.language, SOURCES[args.language]))
        c.cli("put", "j/in", '{"id": 0}').check()
        c.cli("take", "j/out", "--timeout", "60s").check()
        if not args.control:
            c.cli("undeploy", "j@3").check()
        time.sleep(8)
        lines = "".join(json.dumps({"id": n}) + "\n" for n in range(200))
        jobs = int(c.cli("put", "j/in", "--partition", "0,1,2", feed=lines).check().err.split()[0])
        time.sleep(15)
        done = len(
            c.cli("take", "j/out", "--partition", "0,1,2", "--count", jobs, "--timeout", "100ms").out.splitlines()
        )
        ended = worker.poll() is not None
    return (
        done == jobs or ended,
        f"{done} of {jobs} jobs were done in 15 s; the worker {'has ended' if ended else 'runs on'}",
    )


if __name__ == "__main__":
    run(case)
