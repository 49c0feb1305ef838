#!/usr/bin/env python3
"""Servers come up with smaller heaps than before, also if their buffers hold millions of tiny items.

Under heaps of 6 GiB, 150 buffers each get 30,000 numbers. All servers restart with 256 MB. None may die, and the items
of a plain queue must come out. `--large 256m` leaves the trigger out.
"""

from harness.cluster import Cluster, Verdict, options, run
from harness.neighbours import fill_queue, restart_and_read


def case() -> Verdict:
    args = options(large="6g", small="256m", buffers=150, items=30_000)
    n = args.buffers
    with Cluster(heap=args.large) as c:
        queue = fill_queue(c)
        way = 'transformer<"value + 1">(m[i - 1], m[i]) fifo<1000000>(m[i], out[i])'
        c.deploy("numbers", f"(in, out[1..{n}]) {{ sync(in, m[0]) for i = 1..{n} {{ {way} }} }}", c.site_of(0))
        c.cli("put", "numbers/in", feed="".join(f"{item * n}\n" for item in range(args.items))).check()
        c.heap = args.small
        return restart_and_read(c, queue, rest=15, patience=10)


if __name__ == "__main__":
    run(case)
