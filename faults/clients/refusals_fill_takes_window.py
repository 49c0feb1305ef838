#!/usr/bin/env python3
"""docs/cli.md: `take` writes the items that its name has kept, and calls one unwritable only if it is.

A name keeps 20 items, and behind them more refusals than a reader's window holds. The output of `take` is read late, so
those fill the window while an item waits to be written. All 20 must come. With `--control` there are few refusals."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, finish, options, run, say
from harness.services import execute

SERVICE = """
    try (Tidelock cluster = Tidelock.connect()) {
        PortReader reader = cluster.reader("q/out", SessionOptions.named("billing").keepingOutcomes());
        for (int i = 0; i < 20; i++) {
            reader.acknowledge(reader.take().seq());
        }
        List<CompletableFuture<Outcome>> takes = new ArrayList<>();
        for (int i = 0; i < Integer.parseInt(args[0]); i++) {
            takes.add(reader.takeAsync(Duration.ofMillis(500)));
            if (takes.size() % 10_000 == 0) {
                takes.forEach(CompletableFuture::join);
            }
        }
        takes.forEach(CompletableFuture::join);
    }"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        lines = [f'[{number},"{"x" * (200_000 if number == 18 else 1)}"]\n' for number in range(20)]
        c.cli("put", "q/in", feed="".join(lines)).check()
        execute(c, "java", SERVICE, 100 if args.control else 40_000).check()
        take = c.start("take", "q/out", "--client", "billing", "--follow", "--timeout", "8s")
        time.sleep(5)
        ending = finish(take, 40)
    say("take says:", ending.text.removeprefix(ending.out))
    written = ending.out.splitlines(keepends=True)
    return written == lines, f"{len(written)} of 20 items were written"


if __name__ == "__main__":
    run(case)
