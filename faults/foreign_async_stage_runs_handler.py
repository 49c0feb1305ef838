#!/usr/bin/env python3
"""docs/clients.md: futures' answers arrive "on a pool thread, in order", and "complete one at a time".

Each take has the documented ledger as its handler, and is also the argument of `thenCombineAsync` on a future of the
application. The ledger must get all items. With `--control` the two futures change places."""

from cluster import QUEUE, Cluster, Verdict, options, run
from services import execute

SERVICE = """
    Tidelock cluster = Tidelock.connect();
    PortWriter writer = cluster.writer("q/in");
    PortReader reader = cluster.reader("q/out", "customs");
    CompletableFuture<String> settings = CompletableFuture.supplyAsync(() -> "settings");
    var handled = new CountDownLatch(600);
    List<Long> ledger = new ArrayList<>(List.of(0L));
    for (int i = 0; i < 600; i++) {
        CompletableFuture<Outcome> take = reader.takeAsync();
        take.thenAccept(taken -> {
            java.util.concurrent.locks.LockSupport.parkNanos(taken.seq() * 7 % 10 * 200_000);
            synchronized (ledger) {
                if (taken.seq() > ledger.get(ledger.size() - 1)) {
                    ledger.add(taken.seq());
                }
            }
            reader.acknowledge(taken.seq());
            handled.countDown();
        });
        if (args[0].equals("True")) {
            take.thenCombineAsync(settings, (taken, text) -> text + taken);
        } else {
            settings.thenCombineAsync(take, (text, taken) -> text + taken);
        }
    }
    for (int i = 0; i < 600; i++) {
        writer.putAsync(Payload.json("" + i));
    }
    handled.await();
    cluster.close();
    System.out.println(601 - ledger.size());"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        lost = int(execute(c, "java", SERVICE, args.control, seconds=60).check().out)
    return not lost, f"{lost} of 600 acknowledged items were not stored"


if __name__ == "__main__":
    run(case)
