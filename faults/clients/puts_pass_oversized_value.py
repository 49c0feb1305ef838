#!/usr/bin/env python3
"""A rejected value also fails the puts behind it, and a writer that sends record n as seq n goes on at `nextSeq`
(docs/clients.md). So no record may arrive twice, and none may take the number of another.

A named TypeScript writer sends ten records as write-file.ts does, and waits for all. The fourth is over the limit on a
value. The program is then run again with that record mended. With --control the fourth is not JSON instead."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import execute

SERVICE = """
import { connect, Payload } from "tidelock";
const fourth = { large: JSON.stringify("x".repeat(3 << 20)), torn: "{torn", mended: "4" }[process.argv[2]];
const lines = Array.from({ length: 10 }, (_, i) => (i === 3 ? fourth : String(i + 1)));
const cluster = connect();
const writer = await cluster.writer("q/in", { client: "import" });
const words = await Promise.allSettled(lines.slice(writer.nextSeq - 1).map((line) => writer.put(Payload.json(line))));
console.log(...words.map((word) => word.value?.seq ?? word.reason.code));
await cluster.close();"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "512m") as c:
        c.deploy("q", QUEUE)
        for fourth in "torn" if control else "large", "mended":
            say(execute(c, "typescript", SERVICE, fourth).check().out.strip())
        came = c.drain("q/out")[0]
    return came == list(range(1, 11)), f"the records 1 to 10 came as {came}"


if __name__ == "__main__":
    run(case)
