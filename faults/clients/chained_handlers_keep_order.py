#!/usr/bin/env python3
"""docs/clients.md: handlers that are chained with `thenAcceptBoth` run one at a time, in order.

A reader asks for a batch with `takeAsync`, and chains the documented ledger to each future before any item is there.
Its main thread then joins the takes, and so may run handlers itself. The ledger must get every item. With `--other`
each future also has a second handler, or is the argument of another future's stage. With `--unchained` the ledger is
attached to each take alone, and is expected to skip items."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, finish, options, run, say
from harness.services import command, hear, start

ITEMS = 400
SERVICE = """
    Tidelock cluster = Tidelock.connect();
    PortReader reader = cluster.reader("q/out", "customs");
    Thread main = Thread.currentThread();
    List<String> ledger = new ArrayList<>();
    long[] lastSeq = {0};
    CompletableFuture<Void> ready = CompletableFuture.completedFuture(null), last = ready;
    var onMain = new java.util.concurrent.atomic.AtomicInteger();
    for (int batch = 0; batch < Integer.parseInt(args[2]) / 10; batch++) {
        List<CompletableFuture<?>> takes = new ArrayList<>();
        List<CompletableFuture<?>> handled = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            CompletableFuture<Outcome> take = reader.takeAsync();
            takes.add(take);
            var before = i == 0 || args[0].equals("True") ? ready : last;
            handled.add(last = before.thenAcceptBoth(take, (none, outcome) -> {
                Outcome.Completed taken = (Outcome.Completed) outcome;
                onMain.addAndGet(Thread.currentThread() == main ? 1 : 0);
                // A lookup, which takes longer for some items than for others.
                java.util.concurrent.locks.LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(5_000_000));
                synchronized (ledger) {
                    if (taken.seq() > lastSeq[0]) {
                        lastSeq[0] = taken.seq();
                        ledger.add(taken.item().text());
                    }
                }
                reader.acknowledge(taken.seq());
            }));
            if (args[1].equals("async")) {
                take.thenRunAsync(() -> {});
            } else if (args[1].equals("foreign")) {
                ready.runAfterBothAsync(take, () -> {});
            } else if (args[1].equals("sync")) {
                handled.add(take.thenRun(() -> java.util.concurrent.locks.LockSupport.parkNanos(500_000)));
            }
        }
        System.out.println("asked");
        takes.forEach(CompletableFuture::join);
        handled.forEach(CompletableFuture::join);
    }
    cluster.close();
    System.out.println(ledger.size() + " " + onMain);"""


def case() -> Verdict:
    args = options(unchained=False, other=("none", "sync", "async", "foreign"))
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        service = start(c, command(c, "java", SERVICE), args.unchained, args.other, ITEMS)
        for first in range(1, ITEMS, 10):
            hear(service)
            time.sleep(0.02)
            for put in [c.ask(0, "q/in", seq, 10, seq) for seq in range(first, first + 10)]:
                put.result().check()
        stored, on_main = map(int, hear(service).split())
        finish(service, 30).check()
    say(f"{on_main} handlers ran on the main thread")
    return stored == ITEMS, f"{ITEMS - stored} of {ITEMS} items were acknowledged and are not in the ledger"


if __name__ == "__main__":
    run(case)
