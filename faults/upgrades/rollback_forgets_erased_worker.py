#!/usr/bin/env python3
"""Each library's worker is cut off with two reports unanswered, of which only the first has arrived. It comes back
after this release has erased its names, and that server has been taken back to 0.6.0 (`--old`). A fifo lies before
`result`. A copy of `result` shows each report once. With `--control`, 0.6.0 erases the names too."""

import asyncio
from pathlib import Path

from harness import cluster as library
from harness import services
from harness.cluster import Verdict, options, require, run, until
from harness.hidden_servers import Hidden

BODY = """(in, work, result, out, failed, copy) {
  jobs<"", "1h", 1, 10>(in, work, late, out, failed) fifo<10>(result, late) fifo<10>(result, copy)
}"""
# A job is the path of a file. Its handler waits for that, and returns what is in it.
WORKERS = {
    "java": """Tidelock.connect().worker("java/work", "java/result", 3, job -> {
var path = java.nio.file.Path.of(job.value().text().replace("\\"", ""));
while (!path.toFile().exists()) Thread.sleep(20);
return Payload.json('"' + java.nio.file.Files.readString(path) + '"'); }).await();""",
    "python": """import os, time, tidelock
def handle(job):
    while not os.path.exists(job.value):
        time.sleep(0.02)
    return open(job.value).read()
tidelock.connect().worker("python/work", "python/result", handle, concurrency=3).wait()""",
    "typescript": """import { connect } from "tidelock";
import { existsSync, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
await connect().worker("typescript/work", "typescript/result", async (job) => {
while (!existsSync(job.value)) await setTimeout(20);
return readFileSync(job.value, "utf8"); }, { concurrency: 3 });""",
}
ARGS = options(old="", control=False, language=("python", "java", "typescript"))
THIS, OLD = library.TIDELOCK, Path(ARGS.old).absolute()
REPORTS = ["arrived", "lost", "later"]


class Lossy(Hidden):
    """Loses all answers once a report says "arrived", and ends all connections once one says "lost"."""

    state = "healed"

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str | None) -> None:
        try:
            while data := await source.read(1 << 16):
                if self.state == "armed" and b'"arrived"' in data:
                    self.state = "deaf"
                if self.state == "deaf" and b'"lost"' in data:
                    self.state = "cut"
                if self.state == "cut":
                    break
                if self.state != "deaf" or sink.get_extra_info("sockname")[1] != self.port + 27:
                    sink.write(data)
        finally:
            sink.close()


def reports(c: Lossy, language: str, gateway: str) -> list[str]:
    def finish_job(job: int) -> None:
        c.file("draft", REPORTS[job]).rename(c.root / f"{language}{job}")

    def inspect() -> str:
        return str(c.call("inspect", {"connector": language}).check().body)

    c.deploy(language, BODY, c.site_of(0))
    c.stop(0, "terminate")
    library.TIDELOCK = OLD if ARGS.control else THIS
    c.begin(0)
    require(until(lambda: c.ready(0) and c.healthy() and c.leader(language) == 0, 90), "s1 does not lead")
    worker = services.start(c, services.command(c, language, WORKERS[language]), addresses=gateway, stderr=None)
    for job in range(3):
        c.put(f"{language}/in", "test", job + 1, str(c.root / f"{language}{job}")).check()
    require(until(lambda: inspect().count("'leased'") == 3, 60), f"the {language} worker did not start")
    c.state = "armed"
    finish_job(0)
    c.take(f"{language}/out", "test", 1).check()
    finish_job(1)
    require(until(lambda: c.state == "cut" and "tmp-" not in inspect(), 60), f"the names stay, when {c.state}")
    leader = c.leader(language)
    c.stop(leader, "terminate")
    library.TIDELOCK = OLD
    c.begin(leader)
    require(until(lambda: c.ready(leader), 60), "the server did not come back")
    c.await_health()
    require(until(lambda: c.leader(language) == leader, 90), "it does not lead")
    c.state = "healed"
    c.take(f"{language}/out", "test", 2)
    finish_job(2)
    c.take(f"{language}/out", "test", 3)
    worker.kill()
    return [report["value"] for report in c.drain(f"{language}/copy")[0]]


def case() -> Verdict:
    require(ARGS.old, "give --old")
    library.TIDELOCK = OLD
    with Lossy() as c:
        gateway = c.forward([0, 1, 2])
        seen = {language: reports(c, language, gateway) for language in [ARGS.language]}
    return all(copy == REPORTS for copy in seen.values()), f"the copies show {seen}"


if __name__ == "__main__":
    run(case)
