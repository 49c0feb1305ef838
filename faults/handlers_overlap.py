#!/usr/bin/env python3
"""docs/clients.md: "A session's futures complete one at a time", and C7: Java answers arrive in order.

A job's handler, of another session, takes a batch of 200 items and waits for `allOf` of their handlers. Each of those
looks something up for a few milliseconds, waiting for a future that is not Tidelock's, and then puts its item on.
None waits for its own session. So they run one at a time, and the items go on in order.
With `--control` the batch is run by the main thread. `--release` names another release's folder, for its library."""

from pathlib import Path

from cluster import QUEUE, Cluster, Verdict, finish, options, run, say
from services import command, hear, start

SERVICE = """
    Tidelock tidelock = Tidelock.connect();
    PortReader jobs = tidelock.reader("jobs/out", "relay");
    PortReader reader = tidelock.reader("a/out", "relay");
    PortWriter writer = tidelock.writer("b/in", "relay");
    var running = new java.util.concurrent.atomic.AtomicInteger();
    var most = new java.util.concurrent.atomic.AtomicInteger();
    Runnable batch = () -> {
        var handled = new CompletableFuture<?>[200];
        for (int i = 0; i < handled.length; i++) {
            long millis = 1 + i * 7 % 10;
            handled[i] = reader.takeAsync().thenAccept(taken -> {
                most.accumulateAndGet(running.incrementAndGet(), Math::max);
                new CompletableFuture<String>().completeOnTimeout("rate", millis, TimeUnit.MILLISECONDS).join();
                writer.put(((Outcome.Completed) taken).item());
                running.decrementAndGet();
            });
        }
        System.out.println("asked");
        CompletableFuture.allOf(handled).join();
    };
    CompletableFuture<Outcome> job = jobs.takeAsync();
    CompletableFuture<?> done = args[0].equals("main") ? job : job.thenRun(batch);
    System.out.println("ready");
    done.join();
    if (args[0].equals("main")) {
        batch.run();
    }
    System.out.println(most);"""


def case() -> Verdict:
    args = options(control=False, release="")
    with Cluster(1) as c:
        for name in "jobs", "a", "b":
            c.deploy(name, QUEUE)
        words = command(c, "java", SERVICE)
        if args.release:
            words[3] = f"{Path(args.release)}/cli/target/lib/*"
        service = start(c, words, "main" if args.control else "handler")
        hear(service)
        c.put("jobs/in", "w", 1, "go").check()
        hear(service)
        c.cli("put", "a/in", feed="".join(f"{number}\n" for number in range(200))).check()
        most = int(finish(service, 40).check().out)
        items, _ = c.drain("b/out")
    say("the first items:", items[:20])
    late = sum(later < earlier for earlier, later in zip(items, items[1:]))
    return most == 1 and items == list(range(200)), f"{most} handlers ran at once, and {late} items went on too late"


if __name__ == "__main__":
    run(case)
