#!/usr/bin/env python3
"""A session with a token function ends only if that gives no good token for 5 s, also at a port with partitions.

A Java writer without a name puts one key to a queue of eight partitions. Its token expires, and the function gives
the next one a second late. Meanwhile the writer puts sixteen keys, and 3 s later the same again. All must complete.
With --control the queue has no partitions."""

import time

from harness import services
from harness.cluster import Verdict, finish, options, require, require_in_time, run
from harness.secured import Secured
from harness.servers_by_hand import ByHand

QUEUE = "import reo.fifo; q(in, out) { fifo<1000>(in, out) }"
LIFETIME = 15

SOURCE = """
ClusterOptions options = ClusterOptions.fromEnvironment().withAuthority(java.nio.file.Path.of(args[0]));
var token = new java.util.concurrent.atomic.AtomicReference<>(args[1]);
try (Tidelock cluster = Tidelock.connect(options.withTokenSupplier(token::get))) {
    PortWriter writer = cluster.writer("q/in");
    writer.put(Payload.json("{\\"id\\": 0}"));
    System.out.println("ready");
    new Scanner(System.in).nextLine();
    CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS).execute(() -> token.set(args[2]));
    for (int round = 0; round < 2; round++) {
        List<CompletableFuture<Outcome>> puts = new ArrayList<>();
        for (int id = 0; id < 16; id++) {
            try {
                puts.add(writer.putAsync(Payload.json("{\\"id\\": " + id + "}")));
            } catch (TidelockException e) {
                puts.add(CompletableFuture.failedFuture(e));
            }
        }
        var errors = puts.stream().map(put -> put.handle((o, e) -> e).join()).filter(Objects::nonNull).toList();
        System.out.println(errors.size() + " of 16 failed" + (errors.isEmpty() ? "" : ": " + errors.get(0)));
        Thread.sleep(3000);
    }
}
"""


def case() -> Verdict:
    args = options(control=False)
    with ByHand(1, heap="512m") as c:
        secured = Secured(c, 1)
        secured.launch()
        secured.await_health()
        division = [] if args.control else ["--partitions", "8", "--key", "id"]
        secured.cli("deploy", c.file("q.treo", QUEUE), *division).check()
        grants = "--client", "tmp-*", "--put", "q/in"
        second = secured.issue(*grants)["token"]
        began = time.time()
        first = secured.issue(*grants, "--lifetime", f"{LIFETIME}s")["token"]
        expired = time.time() + LIFETIME
        program = services.start(c, services.command(c, "java", SOURCE), secured.env["TIDELOCK_CA"], first, second)
        require(services.hear(program) == "ready", "the writer did not open")
        require_in_time(time.time() < began + LIFETIME - 1 and expired - began < LIFETIME + 2, "the start was slow")
        time.sleep(expired - time.time())
        services.tell(program)
        during, later = services.hear(program), services.hear(program)
        finish(program, 30)
    return during == later == "0 of 16 failed", f"while the token was late, {during}. With the good one, {later}"


if __name__ == "__main__":
    run(case)
