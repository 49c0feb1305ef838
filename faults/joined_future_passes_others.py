#!/usr/bin/env python3
"""docs/clients.md: "A session's futures complete one at a time", and C7: Java answers arrive in order. Only a handler's
wait for "a later future of its session" is excepted.

A job's handler, of another session, starts 20 takes whose handlers are the ledger loop of docs/clients.md. Since they
complete in order, it waits for the last. No handler waits for its own session, so the ledger must get all 20 items.
With `--control` the batch is run by the main thread. `--release` names another release's folder, for its library.
With `--form puts` the 20 are puts, whose handlers must run in order too."""

from pathlib import Path

from cluster import QUEUE, Cluster, Verdict, finish, options, run, say
from services import command, hear, start

SERVICE = """
    Tidelock tidelock = Tidelock.connect();
    PortReader jobs = tidelock.reader("jobs/out", "clerk");
    PortReader reader = tidelock.reader("a/out", "clerk");
    PortWriter writer = tidelock.writer("a/in", "clerk");
    boolean puts = args[1].equals("puts");
    var lastSeq = new java.util.concurrent.atomic.AtomicLong();
    var handled = new CountDownLatch(20);
    Runnable batch = () -> {
        CompletableFuture<?> last = null;
        for (int i = 0; i < 20; i++) {
            Payload value = Payload.json("" + i);
            last = (puts ? writer.putAsync(value) : reader.takeAsync()).thenAccept(outcome -> {
                var taken = (Outcome.Completed) outcome;
                if (taken.seq() > lastSeq.get()) {
                    java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);  // The ledger's commit.
                    System.out.println((puts ? value : taken.item()).text());
                    lastSeq.accumulateAndGet(taken.seq(), Math::max);
                }
                if (!puts) {
                    reader.acknowledge(taken.seq());
                }
                handled.countDown();
            });
        }
        System.out.println("asked");
        last.join();
    };
    CompletableFuture<Outcome> job = jobs.takeAsync();
    CompletableFuture<?> done = args[0].equals("main") ? job : job.thenRun(batch);
    System.out.println("ready");
    while (!done.isDone()) {
        Thread.sleep(10);
    }
    if (args[0].equals("main")) {
        batch.run();
    }
    handled.await();
    tidelock.close();"""


def case() -> Verdict:
    args = options(form=("takes", "puts"), control=False, release="")
    with Cluster(1) as c:
        c.deploy("jobs", QUEUE)
        c.deploy("a", QUEUE if args.form == "takes" else "(in, out) { sync(in, out) }")
        words = command(c, "java", SERVICE)
        if args.release:
            words[3] = f"{Path(args.release)}/cli/target/lib/*"
        service = start(c, words, "main" if args.control else "handler", args.form)
        hear(service)
        c.put("jobs/in", "w", 1, "go").check()
        hear(service)
        if args.form == "takes":
            c.cli("put", "a/in", feed="".join(f"{number}\n" for number in range(20))).check()
        else:
            c.cli("take", "a/out", "--count", 20).check()
        ledger = [int(line) for line in finish(service, 40).check().out.split()]
        kept = c.call("resume", {"port": "a/out", "client": "clerk"}).check().body["kept"]
        say("the cluster keeps", kept, "and the queue holds", c.drain("a/out")[0])
    return ledger == list(range(20)), f"the ledger has {ledger} of 20 acknowledged puts"


if __name__ == "__main__":
    run(case)
