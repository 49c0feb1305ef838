#!/usr/bin/env python3
"""docs/clients.md: a Java handler may wait for any future.

A handler holds the service's lock, asks for three more items, and joins their futures. Each also has a short handler
that takes the same lock. All must end. With `--control` those take another lock."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import execute

SERVICE = """
    Tidelock cluster = Tidelock.connect();
    PortWriter writer = cluster.writer("q/in");
    PortReader reader = cluster.reader("q/out", "customs");
    Object lock = new Object();
    Object inner = args[0].equals("True") ? new Object() : lock;
    var asked = new CountDownLatch(1);
    var handled = new CountDownLatch(3);
    reader.takeAsync().thenAccept(header -> {
        synchronized (lock) {
            List<CompletableFuture<Outcome>> batch = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                batch.add(reader.takeAsync());
                batch.get(i).thenAccept(taken -> {
                    synchronized (inner) {
                        reader.acknowledge(taken.seq());
                        handled.countDown();
                    }
                });
            }
            asked.countDown();
            batch.forEach(CompletableFuture::join);
        }
    });
    writer.put(Payload.json("0"));
    asked.await();
    for (int i = 1; i <= 3; i++) {
        writer.put(Payload.json("" + i));
    }
    handled.await(10, TimeUnit.SECONDS);
    System.out.println(3 - handled.getCount());
    System.exit(0);"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        handled = int(execute(c, "java", SERVICE, args.control).check().out)
    return handled == 3, f"{handled} of 3 items were handled within 10 s"


if __name__ == "__main__":
    run(case)
