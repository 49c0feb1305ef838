#!/usr/bin/env python3
"""Readers that each wait for an item open at three servers until those turn them away. `status` and the next client's
error name the pool that is full. One server is then killed, and each of its readers still gets an item."""

import subprocess

from harness import services
from harness.cluster import Cluster, Verdict, options, require, run, say

READERS = """
    var options = ClusterOptions.fromEnvironment().withConnectTimeout(Duration.ofSeconds(5));
    var writer = Tidelock.connect().writer("q1/in");
    var takes = new ArrayList<List<CompletableFuture<Outcome>>>();
    try (var pool = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int queue = 0; queue < 3; queue++) {
            var own = new CopyOnWriteArrayList<CompletableFuture<Outcome>>();
            takes.add(own);
            for (int link = 0; link < 100; link++) {
                String port = "q" + queue + "/out";
                pool.execute(() -> {
                    var cluster = Tidelock.connect(options);
                    try {
                        while (true) own.add(cluster.reader(port).takeAsync());
                    } catch (TidelockException full) {
                    }
                });
            }
        }
    }
    System.out.println(takes.get(1).size());
    System.in.read();
    takes.get(1).forEach(take -> writer.putAsync(Payload.json("1")));
    CompletableFuture.allOf(takes.get(1).toArray(CompletableFuture[]::new))
            .completeOnTimeout(null, 40, TimeUnit.SECONDS).join();
    System.out.println(takes.get(1).stream().filter(CompletableFuture::isDone).count());
    Runtime.getRuntime().halt(0);
"""

# Each is let in until it holds its share of what is left. An idle reader would give its stream up, so each takes.
LATECOMERS = {
    "java": """for (var cluster = Tidelock.connect(); ; ) cluster.reader("q0/out").takeAsync();""",
    "python": """
import tidelock
cluster, held = tidelock.connect(), []
while True:
    held.append(cluster.reader("q0/out"))
    held[-1].take_ahead(1)""",
    "typescript": """
import { connect } from "tidelock";
for (const cluster = connect(); ; ) (await cluster.reader("q0/out")).take();""",
}


def case() -> Verdict:
    args = options(language=services.LANGUAGES)
    with Cluster(heap="256m") as c:
        for number in range(3):
            c.deploy(f"q{number}", "(in, out) { fifo<100000>(in, out) }", c.site_of(number))
        readers = services.start(c, services.command(c, "java", READERS), stderr=subprocess.DEVNULL)
        admitted = int(services.hear(readers))
        require(admitted > 1000, f"only {admitted} readers opened")
        error = services.execute(c, args.language, LATECOMERS[args.language]).text
        status = c.cli("status", "--check").text
        say("\n".join(line for line in (error + status).splitlines() if "`connections`" in line))
        c.fail("kill", 1)
        services.tell(readers)
        served = int(services.hear(readers))
    named = "`connections`" in error, "`connections`" in status
    return served == admitted and all(named), f"{served} of {admitted} readers got an item; the pool was named: {named}"


if __name__ == "__main__":
    run(case)
