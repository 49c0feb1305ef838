#!/usr/bin/env python3
"""Writers that wait at one port must not keep out the very put that they wait for (docs/promises.md, Progress).

400 Python writers each have one put of 400 KB outstanding, without a timeout. With --way approve they wait at a
barrier for an approver, whose puts are as large. With --way jobs they wait at a full `jobs`, whose worker returns
results that are as large. All must get through, and no job may fail. With --control there are 100 writers."""

import time

from harness.cluster import Cluster, Verdict, options, run, say, until
from harness.services import hear, python, start

WRITERS = """
import sys, tidelock
cluster = tidelock.connect()
writers = [cluster.writer("c/in", f"w{n}") for n in range(int(sys.argv[1]))]
puts = [writer.submit("x" * int(sys.argv[2])) for writer in writers]
print("ready")
for put in puts:
    put.result()"""
READER = """
import sys, tidelock
reader = tidelock.connect().reader(sys.argv[1], "r")
for taken in reader:
    print(taken.item.text()[-100:])
    reader.acknowledge(taken.seq)"""
PARTNERS = {
    "approve": """
import sys, tidelock
writer = tidelock.connect().writer("c/approval", "approver")
for _ in range(int(sys.argv[1])):
    writer.put("y" * int(sys.argv[2]))""",
    "jobs": """
import sys, tidelock
tidelock.connect().worker("c/work", "c/result", lambda job: "y" * int(sys.argv[2]), concurrency=10).wait()""",
}
CONNECTORS = {
    "approve": "(in, approval, out) { syncdrain(in, approval) sync(in, out) }",
    "jobs": '(in, work, result, out, failed) { jobs<"", "5s", 2, 10>(in, work, result, out, failed) }',
}


def case() -> Verdict:
    args = options(way=tuple(CONNECTORS), writers=400, bytes=400_000, partner_bytes=400_000, control=False)
    writers = 100 if args.control else args.writers
    with Cluster(1, heap="4g") as c:
        c.deploy("c", CONNECTORS[args.way])
        hear(start(c, [python(), "-u", c.file("writers.py", WRITERS)], writers, args.bytes))
        time.sleep(8)
        taken = {port: c.file(port, "") for port in ("out", "failed")}
        for port in ["out"] + ["failed"] * (args.way == "jobs"):
            start(c, [python(), "-u", c.file(f"{port}.py", READER)], f"c/{port}", stdout=taken[port].open("w"))
        start(c, [python(), "-u", c.file("partner.py", PARTNERS[args.way])], writers, args.partner_bytes)
        until(lambda: sum(len(file.read_text().splitlines()) for file in taken.values()) == writers, 45)
        out, failed = (file.read_text().splitlines() for file in taken.values())
        say(c.cli("why", "c/in").text[:400], *failed[:1])
    return len(out) == writers, f"in 45 s, {len(out)} of {writers} items got through, and {len(failed)} failed"


if __name__ == "__main__":
    run(case)
