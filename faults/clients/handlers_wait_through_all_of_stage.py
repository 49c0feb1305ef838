#!/usr/bin/env python3
"""docs/clients.md: a Java handler may wait for any future.

A reader's handler waits for a stage that follows `allOf` of two puts. That stage runs in the writer's handler, and
joins the reader's next take. Neither may hang. With `--control` the stage follows the second put itself.
With `--late` the writer's handler begins before the reader's."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import command, finish_or_none, hear, start

SERVICE = """
    var cluster = Tidelock.connect();
    var reader = cluster.reader("q/out", "r");
    var writer = cluster.writer("full/in", "w");
    var first = reader.takeAsync();
    var second = reader.takeAsync();
    var one = writer.putAsync(Payload.json("1"));
    var two = writer.putAsync(Payload.json("2"));
    CompletableFuture<?> saved = args[0].equals("True") ? two : CompletableFuture.allOf(one, two);
    var sent = saved.thenRun(second::join);
    var handled = first.thenRun(sent::join);
    System.out.println("ready");
    handled.join();
    System.out.println("both handlers ended");
    System.exit(0);
"""


def case() -> Verdict:
    args = options(control=False, late=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        c.deploy("full", "(in, out) { sync(in, out) }")
        service = start(c, command(c, "java", SERVICE), args.control)
        hear(service)
        for side in ("writer", "reader") if args.late else ("reader", "writer"):
            for seq in 1, 2:
                (c.put("q/in", "w", seq, seq) if side == "reader" else c.take("full/out", "r", seq)).check()
            time.sleep(1)
        ended = finish_or_none(service, 10)
    return ended is not None and ended.code == 0, ended.out.strip() if ended else "the handlers hang"


if __name__ == "__main__":
    run(case)
