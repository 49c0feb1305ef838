#!/usr/bin/env python3
"""docs/clients.md: a Java handler may wait for any future.

The first take's handler waits for `allOf` of the second and third takes. The second's handler, to keep the order of
the items, joins the first handler's stage. No wait is circular. With `--control` the first handler joins the two
takes directly."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import command, finish_or_none, hear, start

SERVICE = """
    var reader = Tidelock.connect().reader("q/out", "r");
    var first = reader.takeAsync(null);
    var second = reader.takeAsync(null);
    var third = reader.takeAsync(null);
    var handled = first.thenAccept(taken -> {
        if (args[0].equals("True")) { second.join(); third.join(); }
        else CompletableFuture.allOf(second, third).join();
    });
    var next = second.thenAccept(taken -> handled.join());
    System.out.println("ready");
    CompletableFuture.allOf(handled, next).join();
    System.out.println("both handlers ended");
    System.exit(0);
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        service = start(c, command(c, "java", SERVICE), args.control)
        hear(service)
        for seq in 1, 2, 3:
            c.put("q/in", "w", seq, seq).check()
        ended = finish_or_none(service, 10)
    return ended is not None and ended.code == 0, ended.out.strip() if ended else "the handlers hang"


if __name__ == "__main__":
    run(case)
