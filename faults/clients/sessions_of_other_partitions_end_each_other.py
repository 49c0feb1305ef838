#!/usr/bin/env python3
"""Sessions of one name end each other only if they share a partition.

One process opens four readers of one name at the same time, each for a partition of its own, as a service with a
thread for each partition does. All four must open. With --control they are opened one after another."""

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, run

SOURCES = {
    "python": """
import sys, tidelock
from concurrent.futures import ThreadPoolExecutor
def open_one(index):
    try:
        cluster.reader("q/out", "customs", partitions=[index])
        return "open"
    except tidelock.TidelockError as error:
        return f"{error.code.name}: {error.message}"
with tidelock.connect() as cluster, ThreadPoolExecutor(int(sys.argv[1])) as threads:
    print(*threads.map(open_one, range(4)), sep="\\n")
""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
const openings = [];
for (const index of [0, 1, 2, 3]) {
  const opening = cluster.reader("q/out", { client: "customs", partitions: [index] });
  openings.push(opening.then(() => "open", (error) => `${error.code}: ${error.message}`));
  if (process.argv[2] === "1") await openings.at(-1);
}
console.log((await Promise.all(openings)).join("\\n"));
await cluster.close();
""",
    "java": """
ExecutorService threads = Executors.newFixedThreadPool(Integer.parseInt(args[0]));
try (Tidelock cluster = Tidelock.connect()) {
    List<Future<String>> openings = new ArrayList<>();
    for (int index : List.of(0, 1, 2, 3)) {
        openings.add(threads.submit(() -> {
            try {
                cluster.reader("q/out", SessionOptions.named("customs").inPartitions(Set.of(index)));
                return "open";
            } catch (TidelockException e) {
                return e.code() + ": " + e.getMessage();
            }
        }));
    }
    for (Future<String> opening : openings) System.out.println(opening.get());
}
threads.shutdown();
""",
}


def case() -> Verdict:
    at_once = 1 if options(control=False).control else 4
    with Cluster(1, heap="512m") as c:
        c.try_deploy("q", QUEUE, "--partitions", 4, "--key", "id").check()
        said = {
            name: services.execute(c, name, text, at_once).check().out.splitlines() for name, text in SOURCES.items()
        }
    opened = {name: lines.count("open") for name, lines in said.items()}
    errors = {line for lines in said.values() for line in lines} - {"open"}
    return not errors, f"of four readers, these opened: {opened}. The others: {errors or 'none'}"


if __name__ == "__main__":
    run(case)
