#!/usr/bin/env python3
"""docs/clients.md: "A session's futures complete one at a time", also those that go out of turn.

A reader's handler gets a header, asks for the 50 items that follow, attaches the documented ledger to each, and joins
their futures in order. Their handlers must not run at once, so the ledger must get all. With `--control` it waits for
`allOf` of the same futures."""

from cluster import QUEUE, Cluster, Verdict, finish, options, run
from services import command, hear, start

SERVICE = """
    Tidelock cluster = Tidelock.connect();
    PortReader reader = cluster.reader("q/out", "customs");
    var running = new java.util.concurrent.atomic.AtomicInteger();
    var most = new java.util.concurrent.atomic.AtomicInteger();
    var handled = new CountDownLatch(50);
    List<Long> ledger = new ArrayList<>();
    reader.takeAsync().thenAccept(header -> {
        ledger.add(header.seq());
        reader.acknowledge(header.seq());
        List<CompletableFuture<Outcome>> batch = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            batch.add(reader.takeAsync());
            batch.get(i).thenAccept(taken -> {
                most.accumulateAndGet(running.incrementAndGet(), Math::max);
                java.util.concurrent.locks.LockSupport.parkNanos((1 + taken.seq() * 7 % 10) * 2_000_000);
                synchronized (ledger) {
                    if (taken.seq() > ledger.get(ledger.size() - 1)) {
                        ledger.add(taken.seq());
                    }
                }
                reader.acknowledge(taken.seq());
                running.decrementAndGet();
                handled.countDown();
            });
        }
        System.out.println("asked");
        if (args[0].equals("True")) {
            CompletableFuture.allOf(batch.toArray(CompletableFuture[]::new)).join();
        } else {
            batch.forEach(CompletableFuture::join);
        }
    });
    System.out.println("ready");
    handled.await();
    cluster.close();
    System.out.println(most + " " + (51 - ledger.size()));"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        service = start(c, command(c, "java", SERVICE), args.control)
        hear(service)
        c.put("q/in", "w", 1, "header").check()
        hear(service)
        c.cli("put", "q/in", feed="".join(f"{number}\n" for number in range(50))).check()
        most, lost = map(int, finish(service, 40).check().out.split())
    return most == 1 and not lost, f"{most} handlers ran at once, and {lost} of 50 acknowledged items were not stored"


if __name__ == "__main__":
    run(case)
