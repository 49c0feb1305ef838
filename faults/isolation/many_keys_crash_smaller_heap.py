#!/usr/bin/env python3
"""Servers come up with smaller heaps than before, also if a `join` has very many open groups.

Under heaps of 6 GiB, a `join` gets one item for each of 900,000 keys. All servers restart with 256 MB. None may die,
and the items of a plain queue must come out. The `join` may sleep, so its groups are completed under the large heaps
again. `--keys 1000` leaves the trigger out. `--size` pads the items. With `--awake` it must not sleep.
"""

import re

from harness.cluster import Cluster, Verdict, options, run, say
from harness.neighbours import fill_queue, restart_and_read

BODY = '(in[1..2], out, late) { join<"value.k", "1d", 10000000>(in[1..2], out, late) }'


def case() -> Verdict:
    args = options(large="6g", small="256m", keys=900_000, size=0, awake=False)
    with Cluster(heap=args.large) as c:
        queue = fill_queue(c)
        c.deploy("pairs", BODY, c.site_of(0))
        items = "".join(f'{{"k":{key},"p":"{"x" * args.size}"}}\n' for key in range(args.keys))
        c.cli("put", "pairs/in[1]", feed=items).check()
        c.heap = args.small
        right, figure = restart_and_read(c, queue, rest=15, patience=10)
        say("a put under the small heaps:", probe := c.put("pairs/in[2]", "probe", 1, {"k": 1}, timeoutMs=1000))
        if args.awake and not probe.ok:
            return False, f"the join answered {probe}"
        right = right and not c.dead()
        c.heap = args.large
        c.kill_everything()
        c.up()
        keys = range(2, args.keys, 97)
        c.cli("put", "pairs/in[2]", feed="".join(f'{{"k":{key}}}\n' for key in keys)).check()
        pairs = c.cli("take", "pairs/out", "--count", len(keys) + 1, "--timeout", "3s").out
        whole = set(keys) <= {int(key) for key in re.findall(r'"k": ?(\d+), ?"p"', pairs)}
        return right and whole, f"{figure}; the groups were whole: {whole}"


if __name__ == "__main__":
    run(case)
