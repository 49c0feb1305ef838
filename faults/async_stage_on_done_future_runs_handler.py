#!/usr/bin/env python3
"""docs/clients.md: futures' answers arrive "on a pool thread, in order", and "complete one at a time".

Each take has the documented ledger as its handler. Once the take is done, it becomes the argument of
`thenCombineAsync` on a future of the application: in a second handler, or with `--way joined` on a thread that has
joined it, beside a second handler that works for 1 ms. The ledger must get all items.
With `--control` the two futures change places."""

from cluster import QUEUE, Cluster, Verdict, options, run
from services import execute

SERVICE = """
    Tidelock cluster = Tidelock.connect();
    PortWriter writer = cluster.writer("q/in");
    PortReader reader = cluster.reader("q/out", "customs");
    CompletableFuture<String> settings = CompletableFuture.completedFuture("settings");
    var handled = new CountDownLatch(600);
    List<Long> ledger = new ArrayList<>(List.of(0L));
    for (int i = 0; i < 600; i++) {
        CompletableFuture<Outcome> take = reader.takeAsync();
        take.thenAccept(taken -> {
            java.util.concurrent.locks.LockSupport.parkNanos(taken.seq() * 7 % 10 * 400_000);
            synchronized (ledger) {
                if (taken.seq() > ledger.get(ledger.size() - 1)) {
                    ledger.add(taken.seq());
                }
            }
            reader.acknowledge(taken.seq());
            handled.countDown();
        });
        Runnable combine = args[0].equals("True")
                ? () -> take.thenCombineAsync(settings, (taken, text) -> text + taken)
                : () -> settings.thenCombineAsync(take, (text, taken) -> text + taken);
        take.thenRun(() -> {
            if (args[1].equals("handler")) combine.run();
            java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
        });
        if (args[1].equals("joined")) {
            Thread waiter = new Thread(() -> { take.join(); combine.run(); });
            waiter.start();
            while (waiter.getState() != Thread.State.WAITING) Thread.sleep(1);
        }
    }
    for (int i = 0; i < 600; i++) {
        writer.putAsync(Payload.json("" + i));
    }
    handled.await();
    cluster.close();
    System.out.println(601 - ledger.size());"""


def case() -> Verdict:
    args = options(control=False, way=("handler", "joined"))
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        lost = int(execute(c, "java", SERVICE, args.control, args.way, seconds=60).check().out)
    return not lost, f"{lost} of 600 acknowledged items were not stored"


if __name__ == "__main__":
    run(case)
