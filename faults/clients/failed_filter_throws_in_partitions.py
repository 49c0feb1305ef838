#!/usr/bin/env python3
"""A subscriber's `take` gives a refusal in the place of an item on which its filter fails (docs/clients.md,
Subscribers), also at a connector with partitions. With --control it has none."""

from harness.cluster import Cluster, Verdict, options, run
from harness.services import execute

READERS = {
    "python": """
import tidelock
with tidelock.connect() as cluster, cluster.reader("t/out", "audit") as reader:
    for _ in range(2):
        print(type(reader.take()).__name__.lower())
""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
const reader = await cluster.reader("t/out", { client: "audit" });
for (const _ of [1, 2]) console.log((await reader.take()).outcome);
await cluster.close();
""",
}


def case() -> Verdict:
    args = options(language=tuple(READERS), control=False)
    with Cluster(1) as c:
        c.try_deploy("t", '(in, out) { log<"1h", 100>(in, out) }', *["--partitions", 2] * (not args.control)).check()
        c.cli("seek", "t/out", "--client", "audit", "--to", "oldest", "--where", "value.teu > 1").check()
        c.cli("put", "t/in", "--client", "gate", feed='{}\n{"teu": 2}\n').check()
        read = execute(c, args.language, READERS[args.language])
    thrown = [line for line in read.err.splitlines() if "filter failed" in line][-1:]
    return read.out.split() == ["refused", "completed"], f"two takes gave {read.out.split()}, and threw {thrown}"


if __name__ == "__main__":
    run(case)
