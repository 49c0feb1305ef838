#!/usr/bin/env python3
"""Servers come up with smaller heaps than before, also if their buffers hold millions of tiny items.

Under heaps of 6 GiB, 150 buffers each get 30,000 numbers. All servers restart with 256 MB. None may die, and the items
of a plain queue and of three of the buffers must come out. With `--kept`, readers that never say `done` take all items
first, and their repeats must get the same. `--snapshot` has the servers start from snapshots rather than their logs.
`--large 256m` leaves the trigger out.
"""

from functools import partial

from harness.cluster import Cluster, Verdict, options, require, run, until
from harness.neighbours import fill_queue, restart_and_read
from harness.port_stream import Stream, connect, takes


def takes_all(c: Cluster, buffer: int, items: int) -> bool:
    """False if the lead has moved, as a long collection makes it on busy cores. The same takes can then be repeated."""
    if not (leader := c.fragment("numbers", "in")["server"]):
        return False
    with connect(c.servers[c.index(leader)].address) as channel:
        reader = Stream(channel, f"numbers/out[{buffer}]", "keeper")
        reader.send(takes(1, items))
        is_whole = reader.await_answers(items, 60) and reader.outcomes["completed"] == items
        require(is_whole or reader.ended == "redirect", f"a reader fell short: {reader.outcomes} {reader.ended}")
        reader.close()
    return is_whole


def case() -> Verdict:
    args = options(large="6g", small="256m", buffers=150, items=30_000, kept=False, snapshot=False)
    n = args.buffers
    with Cluster(heap=args.large) as c:

        def is_whole(buffer: int) -> bool:
            port, expected = f"numbers/out[{buffer}]", range(buffer, args.items * n + 1, n)
            if args.kept:
                return all(c.take(port, "keeper", seq).value == expected[seq - 1] for seq in range(args.items, 0, -997))
            return c.cli("take", port, "--count", args.items, "--timeout", "30s").out.split() == [*map(str, expected)]

        queue = fill_queue(c)
        way = 'transformer<"value + 1">(m[i - 1], m[i]) fifo<1000000>(m[i], out[i])'
        c.deploy("numbers", f"(in, out[1..{n}]) {{ sync(in, m[0]) for i = 1..{n} {{ {way} }} }}", c.site_of(0))
        c.cli("put", "numbers/in", feed="".join(f"{item * n}\n" for item in range(args.items))).check()
        for buffer in range(1, n + 1) if args.kept else ():
            require(until(partial(takes_all, c, buffer, args.items), 120), "the lead kept moving")
        if args.snapshot:
            c.deploy("churn", "(in, out) { fifo<10>(in, out) }", c.site_of(0))
            c.churn("churn", 150)
        c.heap = args.small
        right, figure = restart_and_read(c, queue, rest=15, patience=10)
        whole = right and all(is_whole(buffer) for buffer in {1, (n + 1) // 2, n})
        return whole and not c.dead(), f"{figure}; the buffers were whole: {whole}"


if __name__ == "__main__":
    run(case)
