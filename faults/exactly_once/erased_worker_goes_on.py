#!/usr/bin/env python3
"""Each library's worker stands still through a restart of all servers, until its names have been erased. Once it runs
again it works on, under new names."""

import signal

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, until

BODY = '(in, work, result, out, failed) { jobs<"", "1h", 1, 10>(in, work, result, out, failed) }'
WORKERS = {
    "java": 'Tidelock.connect().worker("java/work", "java/result", 3, Job::value).await();',
    "python": """import tidelock
tidelock.connect().worker("python/work", "python/result", lambda job: job.value, concurrency=3).wait()""",
    "typescript": """import { connect } from "tidelock";
await connect().worker("typescript/work", "typescript/result", (job) => job.value, { concurrency: 3 });""",
}


def case() -> Verdict:
    options()
    with Cluster(faults=True) as c:

        def does(language: str, job: int) -> bool:
            c.put(f"{language}/in", "test", job, job).check()
            return bool(c.take(f"{language}/out", "test", job).value == {"job": job, "value": job})

        def is_erased(language: str) -> bool:
            found = c.call("inspect", {"connector": language}).body
            return bool(found.get("ports")) and "tmp-" not in str(found)

        workers = []
        for language, source in WORKERS.items():
            c.deploy(language, BODY)
            workers.append(services.start(c, services.command(c, language, source)))
            require(does(language, 1) and not is_erased(language), f"the {language} worker did not start")
            workers[-1].send_signal(signal.SIGSTOP)
        c.interrupt("all", 0, 0)
        c.await_health()
        if not until(lambda: all(map(is_erased, WORKERS)), 30):
            return False, "the names stay"
        for worker in workers:
            worker.send_signal(signal.SIGCONT)
        idle = [language for language in WORKERS if not does(language, 2)]
    return not idle, f"workers that did not go on: {idle}"


if __name__ == "__main__":
    run(case)
