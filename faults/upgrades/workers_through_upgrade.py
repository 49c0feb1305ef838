#!/usr/bin/env python3
"""This release's workers serve release 0.5.0, whose bin/tidelock is `--old`, and go on through an upgrade.

In each stage, each language's worker must finish a job that fails once and then outlasts its lease. Until
`upgrade --finish`, any other take that says `confirm` is refused."""

from harness import services
from harness.cluster import Verdict, options, require, run, say
from harness.upgrading import Upgrading

BODY = '(in, work, result, out) { jobs<"", "3s", 9, 10>(in, work, result, out, out) }'
WORKERS = {
    "java": """Tidelock.connect().worker("java/work", "java/result", 2, job -> {
        if (job.attempt() == 1) throw new IllegalStateException();
        Thread.sleep(4000);
        return Payload.json("" + job.attempt()); }).await();""",
    "python": """import time, tidelock
def handle(job):
    assert job.attempt > 1
    time.sleep(4)
    return job.attempt
tidelock.connect().worker("python/work", "python/result", handle, concurrency=2).wait()""",
    "typescript": """import { connect } from "tidelock";
await connect().worker("typescript/work", "typescript/result", async ({ attempt }) => {
  if (attempt === 1) throw new Error();
  await new Promise((resolve) => setTimeout(resolve, 4000));
  return attempt;
}, { concurrency: 2 });""",
}


def case() -> Verdict:
    attempts: list[object] = []
    with Upgrading(options(old="").old) as c:

        def serve_one_each(seq: int) -> None:
            for language in WORKERS:
                c.put(f"{language}/in", "shop", seq, seq).check()
            attempts.extend(c.take(f"{language}/out", "audit", seq).check().value.get("value") for language in WORKERS)

        c.start_all()
        for language, source in WORKERS.items():
            c.deploy(language, BODY)
            services.start(c, services.command(c, language, source))
        serve_one_each(1)
        c.crash_only_servers_and_upgrade()
        c.start_all()
        require(c.settles(), "the cluster did not come back")
        serve_one_each(2)
        early = [str(c.take("java/work", "raw", 1, confirm=True)), c.cli("take", "java/work", "--confirm").text]
        say(*early)
        c.cli("upgrade", "--finish").check()
        serve_one_each(3)
        late = c.take("java/work", "raw", 1, confirm=True, timeoutMs=0).outcome
    refused = all("upgrade --finish" in answer for answer in early)
    return attempts == [2] * 9 and refused and late == "refused", f"the jobs ended in attempts {attempts}"


run(case)
