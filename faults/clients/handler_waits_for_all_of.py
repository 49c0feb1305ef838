#!/usr/bin/env python3
"""A Java future's handler that waits for `allOf` of later futures of its own session goes on. With `--wait` it joins
the later future, or waits for a future of its own or a latch that the later one's handler ends. `--deny` runs it on
a JVM that denies `sun.misc.Unsafe`."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import command, finish_or_none, hear, start

SERVICE = """
    PortReader reader = Tidelock.connect().reader("q/out", "customs");
    CompletableFuture<Void> handled = reader.takeAsync().thenAccept(first -> {
        CompletableFuture<Outcome> second = reader.takeAsync();
        var own = new CompletableFuture<Outcome>();
        var latch = new Phaser(1);
        switch (args[0]) {
            case "direct" -> second.join();
            case "own" -> { second.whenComplete((taken, error) -> own.complete(taken)); own.join(); }
            case "latch" -> { second.thenRun(latch::arrive); latch.awaitAdvance(0); }
            default -> CompletableFuture.allOf(second).join();
        }
    });
    System.out.println("ready");
    System.out.println(handled.handle((result, error) -> error == null ? "handled" : error).join());"""


def case() -> Verdict:
    args = options(wait=("allOf", "direct", "own", "latch"), deny=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        java, *words = command(c, "java", SERVICE)
        service = start(c, [java, *["--sun-misc-unsafe-memory-access=deny"] * args.deny, *words], args.wait)
        hear(service)
        c.put("q/in", "w", 1, 1).check()
        c.put("q/in", "w", 2, 2).check()
        ending = finish_or_none(service, 10)
    said = ending.out.strip() if ending else "nothing within 10 s"
    return said == "handled", f"the service said: {said}"


run(case)
