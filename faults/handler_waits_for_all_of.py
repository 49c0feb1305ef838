#!/usr/bin/env python3
"""A Java future's handler that waits for `allOf` of later futures of its own session goes on, or gets an error. It
does not hang. With --wait direct it joins the later future itself. `--deny` runs it on a JVM that denies
`sun.misc.Unsafe`."""

from cluster import QUEUE, Cluster, Verdict, options, run
from services import command, finish_or_none, hear, start

SERVICE = """
    PortReader reader = Tidelock.connect().reader("q/out", "customs");
    CompletableFuture<Void> handled = reader.takeAsync().thenAccept(first -> {
        CompletableFuture<Outcome> second = reader.takeAsync();
        (args[0].equals("direct") ? second : CompletableFuture.allOf(second)).join();
    });
    System.out.println("ready");
    System.out.println(handled.handle((result, error) -> error == null ? "handled" : error).join());"""


def case() -> Verdict:
    args = options(wait=("allOf", "direct"), deny=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        java, *words = command(c, "java", SERVICE)
        service = start(c, [java, *["--sun-misc-unsafe-memory-access=deny"] * args.deny, *words], args.wait)
        hear(service)
        c.put("q/in", "w", 1, 1).check()
        c.put("q/in", "w", 2, 2).check()
        ending = finish_or_none(service, 10)
    return bool(ending), f"the service ended: {ending.out.strip()}" if ending else "the service still hangs after 10 s"


run(case)
