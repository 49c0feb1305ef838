#!/usr/bin/env python3
"""docs/clients.md: a Java handler may wait for any future.

A service gives its callers each put as a read-only stage, with `minimalCompletionStage`. A handler then waits for
`allOf` of two such puts of its own session. It must end. With `--control` the callers get a `copy` instead."""

from harness.cluster import Cluster, Verdict, options, run, say
from harness.services import command, finish_or_none, hear, start

SERVICE = """
    Tidelock cluster = Tidelock.connect();
    PortWriter writer = cluster.writer("gate/in", "w");
    java.util.function.Function<String, CompletionStage<Outcome>> send = text -> {
        CompletableFuture<Outcome> put = writer.putAsync(Payload.json(text));
        return args[0].equals("True") ? put.copy() : put.minimalCompletionStage();
    };
    CompletionStage<Void> handled = send.apply("1").thenRun(() -> CompletableFuture.allOf(
            send.apply("2").toCompletableFuture(), send.apply("3").toCompletableFuture()).join());
    System.out.println("ready");
    handled.toCompletableFuture().join();
    System.out.println("the handler ended");
    System.exit(0);"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("gate", "(in, out) { sync(in, out) }")
        service = start(c, command(c, "java", SERVICE), args.control)
        hear(service)
        for seq in 1, 2, 3:
            c.take("gate/out", "r", seq).check()
        ended = finish_or_none(service, 10)
        if ended is None:
            say("\n".join([line for line in service.communicate()[1].splitlines() if "WARNING" not in line][:6]))
    return ended is not None and ended.code == 0, ended.out.strip() if ended else "the handler hangs"


if __name__ == "__main__":
    run(case)
