#!/usr/bin/env python3
"""docs/clients.md: an opening "whose future is cancelled or times out, is called off". It ends no later session.

The server is down. Each of eight services gives up `readerAsync` by `orTimeout`, and in `exceptionally` opens the name
on a new connection. The server returns. Each reader must get its item. With `--control` the same fallback is attached
with `exceptionallyAsync`."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import command, hear, start

SERVICES = 8
SERVICE = """
    ClusterOptions options = ClusterOptions.fromEnvironment().withConnectTimeout(Duration.ofSeconds(60));
    java.util.function.Function<Throwable, PortReader> afresh = late -> {
        System.out.println("asked");
        return Tidelock.connect(options).reader("q/out", args[1]);
    };
    CompletableFuture<PortReader> first = Tidelock.connect(options)
            .readerAsync("q/out", SessionOptions.named(args[1]))
            .orTimeout(1, TimeUnit.SECONDS);
    var opening = args[0].equals("True") ? first.exceptionallyAsync(afresh) : first.exceptionally(afresh);
    PortReader reader = opening.join();
    Thread.sleep(2000);
    try {
        System.out.println(reader.take(Duration.ofSeconds(10)).getClass().getSimpleName());
    } catch (TidelockException e) {
        System.out.println(e.code());
    }
    System.exit(0);"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        for number in range(1, SERVICES + 1):
            c.put("q/in", "w", number, number).check()
        c.stop(0)
        words = command(c, "java", SERVICE)
        services = [start(c, words, args.control, f"customs-{number}") for number in range(SERVICES)]
        for service in services:
            hear(service)
        c.up().check()
        heard = [hear(service) for service in services]
    say(heard)
    failed = SERVICES - heard.count("Completed")
    return not failed, f"{failed} of {SERVICES} readers were ended by an opening that had timed out before theirs"


if __name__ == "__main__":
    run(case)
