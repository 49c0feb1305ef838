#!/usr/bin/env python3
"""limits.md: values past twice a copy's share are kept on disk, so servers come up with smaller heaps than before.

Under heaps of 6 GiB, five connectors each get 60 puts of 1 MB, which wait at high inputs and so are saved. All servers
restart with 256 MB. None may die, and an item of a plain queue must come out.
With `--control` the same values are items in buffers.
"""

import time
from functools import partial

from harness.cluster import QUEUE, Cluster, Verdict, background, options, run, say, until

MERGER = "(in, low, out) { prioritymerger(in, low, out) }"


def value(seq: int) -> str:
    return f"{seq:1000000}"


def case() -> Verdict:
    args = options(control=False, large="6g", small="256m", connectors=5)
    with Cluster(heap=args.large) as c:
        c.cli("balancer", "off").check()
        queue = c.queue_on(0)
        c.put(f"{queue}/in", "neighbour", 1, "precious").check()
        for number in range(args.connectors):
            c.deploy(f"held{number}", QUEUE if args.control else MERGER, c.site_of(number % 3))

        def put(number: int, seq: int) -> None:
            while c.ask(number % 3, f"held{number}/in", seq, 600, value(100 * number + seq)).result().status == 429:
                time.sleep(1)

        def fill(number: int) -> None:
            for seq in range(1, 61):
                background(partial(put, number, seq))
                time.sleep(0.2)

        for filling in [background(partial(fill, number)) for number in range(args.connectors)]:
            filling.result()
        time.sleep(5)
        say("MiB on disk:", sum(file.stat().st_size for file in c.servers[0].data.rglob("*")) >> 20)
        c.heap = args.small
        c.kill_everything()
        c.start_up()
        time.sleep(10)
        c.reload()
        until(lambda: c.dead() == 3, 5)
        taken = c.ask(next((n for n in range(3) if c.alive(n)), 0), f"{queue}/out", 1, 5).result()
        say("the take:", taken)
        until(lambda: c.dead() == 3, 5)
        deaths = c.dead()
        c.explain_deaths()
    return not deaths and taken.value == "precious", f"{deaths} of 3 servers died"


if __name__ == "__main__":
    run(case)
