#!/usr/bin/env python3
"""Each Java session that is opened as a throwaway is a client of its own, as in Python and TypeScript.

A program makes `SessionOptions.throwaway().withWindow(16)` once, and opens its sessions with that value.
  writers  Two writers put five equal events each. Every acknowledged put must give an item.
  readers  Two readers share ten items. None may come twice.
  reopen   One writer at a time. It is closed and opened again after a rejected value, as docs/clients.md says.
  retry    One reader at a time. Its opening is cancelled, and tried again. The second must keep the item it took.
With --control the options are made anew for each opening."""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run
from harness.services import execute

SERVICE = """
    SessionOptions once = SessionOptions.throwaway().withWindow(16);
    java.util.function.Supplier<SessionOptions> options =
            () -> args[1].equals("True") ? SessionOptions.throwaway().withWindow(16) : once;
    Payload tick = Payload.json("{\\"event\\": \\"tick\\"}");
    int put = 0, taken = 0;
    try (var cluster = Tidelock.connect()) {
        switch (args[0]) {
            case "writers" -> {
                var one = cluster.writer("q/in", options.get());
                var two = cluster.writer("q/in", options.get());
                for (int n = 0; n < 10; n++) {
                    if ((n % 2 == 0 ? one : two).put(tick) instanceof Outcome.Completed) put++;
                }
            }
            case "readers" -> {
                var writer = cluster.writer("q/in");
                for (; put < 10; put++) writer.put(Payload.json("" + put));
                var one = cluster.reader("q/out", options.get());
                var two = cluster.reader("q/out", options.get());
                for (int n = 0; n < 6; n++) {
                    var a = one.take(Duration.ofMillis(200));
                    var b = two.take(Duration.ofMillis(200));
                    if (a instanceof Outcome.Completed) { taken++; one.acknowledge(a.seq()); }
                    if (b instanceof Outcome.Completed) { taken++; two.acknowledge(b.seq()); }
                }
            }
            case "reopen" -> {
                try (var writer = cluster.writer("q/in", options.get())) {
                    var puts = List.of(tick, Payload.json("{"), tick).stream().map(writer::putAsync).toList();
                    for (var one : puts) if (one.exceptionally(e -> null).join() instanceof Outcome.Completed) put++;
                }
                try (var writer = cluster.writer("q/in", options.get())) {
                    if (writer.put(tick) instanceof Outcome.Completed) put++;
                } catch (TidelockException e) {
                    System.out.println("the new writer's first put: " + e.code() + ", " + e.getMessage());
                    return;
                }
            }
            default -> {
                var writer = cluster.writer("q/in");
                var counts = new java.util.concurrent.atomic.AtomicIntegerArray(2);
                long end = System.nanoTime() + 40_000_000_000L;
                try (var pool = Executors.newFixedThreadPool(16)) {
                    for (int thread = 0; thread < 16; thread++) pool.execute(() -> {
                        while (System.nanoTime() < end && counts.get(1) < 5) {
                            var first = SessionOptions.throwaway();
                            var opening = cluster.readerAsync("q/out", first);
                            java.util.concurrent.locks.LockSupport.parkNanos(new Random().nextInt(3_000_000));
                            if (!opening.cancel(true)) { opening.join().close(); continue; }
                            var again = args[1].equals("True") ? SessionOptions.throwaway() : first;
                            try (var reader = cluster.reader("q/out", again)) {
                                writer.put(tick);
                                var item = reader.take();
                                java.util.concurrent.locks.LockSupport.parkNanos(40_000_000);
                                if (reader.room() == 0) counts.incrementAndGet(1);
                                reader.acknowledge(item.seq());
                            } catch (TidelockException | IllegalArgumentException e) {
                                System.err.println(e);
                            }
                            counts.incrementAndGet(0);
                        }
                    });
                }
                put = counts.get(0);
                taken = put - counts.get(1);
            }
        }
    }
    System.out.println(put + " " + taken);"""


def case() -> Verdict:
    args = options(way=("writers", "readers", "reopen", "retry"), control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        said = execute(c, "java", SERVICE, args.way, args.control).check().out.strip()
        if not said[0].isdigit():
            return False, said
        put, taken = map(int, said.split())
        require(put, "nothing was put")
        if args.way == "retry":
            return put == taken, f"{put - taken} of {put} readers were erased while they held an unacknowledged item"
        taken += len(c.drain("q/out")[0])
    return put == taken, f"{put} puts were acknowledged, and {taken} items came out"


if __name__ == "__main__":
    run(case)
