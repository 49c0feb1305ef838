"""C7: a Java session's futures complete one at a time and in order, unless a handler waits for a later one.

A relay asks for 200 takes. Each handler passes its item on with a blocking `put` at another port, and so waits for no
future of the reader. With `--form either` the handler is attached by `anyOf(take, shutdown)`, with `both` by
`ready.thenAcceptBoth(take, ...)`. The items must come out in order. `--control` attaches it by `take.thenAccept`.
"""

from cluster import Cluster, Verdict, options, run, say
from services import execute

ITEMS = 200
SERVICE = """
    Tidelock cluster = Tidelock.connect();
    int items = Integer.parseInt(args[1]);
    PortWriter source = cluster.writer("a/in", "source"), writer = cluster.writer("b/in", "relay");
    PortReader reader = cluster.reader("a/out", "relay"), sink = cluster.reader("b/out", "sink");
    for (int i = 0; i < items; i++) source.putAsync(Payload.json("" + i));
    CompletableFuture<Outcome> shutdown = new CompletableFuture<>();
    CompletableFuture<Void> ready = CompletableFuture.completedFuture(null);
    var inside = new java.util.concurrent.atomic.AtomicInteger();
    var most = new java.util.concurrent.atomic.AtomicInteger();
    java.util.function.Consumer<Object> pass = taken -> {
        most.accumulateAndGet(inside.incrementAndGet(), Math::max);
        try { writer.put(((Outcome.Completed) taken).item()); } catch (Exception e) { throw new RuntimeException(e); }
        inside.decrementAndGet();
    };
    var gate = cluster.writer("a/open", "source");
    for (int i = 0; i < items; i++) {
        CompletableFuture<Outcome> take = reader.takeAsync();
        switch (args[0]) {
            case "either" -> CompletableFuture.anyOf(take, shutdown).thenAccept(pass);
            case "both" -> ready.thenAcceptBoth(take, (none, taken) -> pass.accept(taken));
            default -> take.thenAccept(pass);
        }
    }
    for (int i = 0; i < items; i++) gate.putAsync(Payload.json("0"));
    for (int i = 0; i < items; i++) System.out.println(((Outcome.Completed) sink.take()).item().text());
    System.out.println(most);
    System.exit(0);"""


def case() -> Verdict:
    args = options(form=("either", "both"), control=False)
    with Cluster(1) as c:
        c.deploy("a", "(in, open, out) { fifo<1000>(in, x) syncdrain(x, open) sync(x, out) }")
        c.deploy("b", "(in, out) { fifo<1000>(in, out) }")
        said = execute(c, "java", SERVICE, "plain" if args.control else args.form, ITEMS, seconds=60).check()
    *items, most = map(int, said.out.split())
    say(items[:40])
    late = sum(a > b for a, b in zip(items, items[1:]))
    return not late and most == 1, f"{late} of {ITEMS} items came after a later one; {most} handlers ran at once"


run(case)
