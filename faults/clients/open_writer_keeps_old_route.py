#!/usr/bin/env python3
"""A put that a library routes reaches the partition that the running connector names, or is rejected
(docs/partitions.md, "Keys"). That also holds for a writer that was opened before a change.

--way result: two plain queues become a `jobs`, so `result` is now routed by ticket. A service that keeps its writer
open reports eight jobs, and all must leave by `out`. Nothing needs `--independent`.
--way cancel: a change with `--independent` gives a `cancellablejobs` another key, so that a cancel must name its
partition. An open writer cancels eight jobs. Each cancel must be rejected, or find its job.
With --control the writer is opened after the change.
"""

import json

from harness import services
from harness.cluster import Cluster, Json, Result, Verdict, options, require, run, say

WRITER = """
import json, sys, tidelock
with tidelock.connect() as cluster:
    writer = cluster.writer(sys.argv[1])
    assert isinstance(writer.put(json.loads(sys.argv[2])), tidelock.Completed)
    print("open")
    values = json.loads(input())
    try:
        if sys.argv[3] == "True":
            writer = cluster.writer(sys.argv[1])
        print(sum(isinstance(writer.put(value), tidelock.Completed) for value in values))
    except tidelock.TidelockError as error:
        print(f"rejected: {error}")
"""
QUEUES = "(in, work, result, out) { fifo<100>(in, work) fifo<100>(result, out) }"
JOBS = '(in, work, result, out, failed) { jobs<"", "1h", 1, 100>(in, work, result, out, failed) }'
CANCELS = """(in, work, result, out, cancel, cancelled) {
    cancellablejobs<"value.%s", "1h", 1, 100>(in, work, result, out, out, cancel, cancelled) }"""


def case() -> Verdict:
    chosen = options(way=("result", "cancel"), control=False)
    results = chosen.way == "result"
    with Cluster(1, "256m") as c:

        def deploy(body: str, *more: str) -> Result:
            key, imports = ([], "") if results else (["--key", "id"], "import reo.cancellablejobs;")
            return c.try_deploy("w", body, "--partitions", 4, *key, "--yes", *more, parts=imports)

        def take_all(port: str) -> list[Json]:
            lines = c.cli("take", f"w/{port}", "--follow", "--timeout", "2s").out.splitlines()
            return [json.loads(line) for line in lines]

        deploy(QUEUES if results else CANCELS % "id").check()
        port, answers = ("w/result", "out") if results else ("w/cancel", "cancelled")
        writer = services.start(c, services.command(c, "python", WRITER), port, '"warm"', chosen.control)
        services.hear(writer)
        require(len(take_all(answers)) == 1, "the first put did not arrive")
        change = deploy(JOBS) if results else deploy(CANCELS % "order", "--independent")
        say(change.text)
        if change.code:
            return change.code == 1, "the change was refused"
        for number in range(8):
            c.cli(
                "put", "w/in", json.dumps({"id": number, "order": f"order-{number}"}), "--client", f"shop-{number}"
            ).check()
        values: list[object]
        if results:
            values = [{"ticket": work["ticket"], "value": "ok"} for work in take_all("work")]
        else:
            values = [f"order-{number}" for number in range(8)]
        assert writer.stdin
        print(json.dumps(values), file=writer.stdin, flush=True)
        if (said := services.hear(writer)).startswith("rejected"):
            return True, said
        left = sum(1 if results else len(answer["items"]) for answer in take_all(answers))
    return left == 8, f"{said} of 8 puts at {port} completed, and {left} jobs left by {answers}"


if __name__ == "__main__":
    run(case)
