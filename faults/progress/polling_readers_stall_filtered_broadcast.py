#!/usr/bin/env python3
"""Promise 5: an enabled step completes in a bounded time. A put at a broadcast through `lossy` channels is always
enabled. Each of 20 subscribers has a `filter` behind its `lossy`, and runs at one of two sites 20 ms from the
input. Each takes with a timeout of 250 ms, and then rests for up to 500 ms. There is no fault. One writer puts for
25 s, and no put may wait for over 3 s. With `--control` there are no filters."""

import random
import threading
import time
from functools import partial

from harness.cluster import Verdict, background, now, options, run, say
from harness.sites import Client, Sites, pins

ARGS = options(control=False, readers=20, timeout=0.25, rest=0.5, rtt=20, seconds=25)
READERS = range(ARGS.readers)
FILTER = 'filter<"value > 0">'
PORTS = ", ".join(f"o{n}" for n in READERS)
WIRES = " ".join(f"lossy(in, o{n})" if ARGS.control else f"lossy(in, m{n}) {FILTER}(m{n}, o{n})" for n in READERS)


def nodes(first: int) -> str:
    return " ".join(f"o{n}" if ARGS.control else f"m{n} o{n}" for n in READERS[first::2])


def case() -> Verdict:
    with Sites("--rtt", f"a-b={ARGS.rtt}ms,a-c={ARGS.rtt}ms,b-c={ARGS.rtt}ms") as c:
        c.deploy("news", f"(in, {PORTS}) {{ {WIRES} }}", pins(a="in", b=nodes(0), c=nodes(1)))
        c.await_health()
        writer = Client(c, "news/in", "w", c.leader("news", "in"))
        for _ in range(20):
            writer.put(1, 10).check()
        over = threading.Event()

        def read(number: int) -> None:
            reader = Client(c, f"news/o{number}", "r", c.leader("news", f"o{number}"))
            while not over.wait(random.uniform(0, ARGS.rest)):
                reader.take(ARGS.timeout)

        readers = [background(partial(read, number)) for number in READERS]
        time.sleep(2)
        waits, completed, end = [], 0, now() + ARGS.seconds
        while (began := now()) < end:
            put = writer.put(1, max(4, end - began))
            waits.append(put.at - began)
            completed += put.ok
        over.set()
        for reader in readers:
            reader.result()
        say("the longest waits:", ", ".join(f"{wait:.1f}" for wait in sorted(waits)[-5:]))
    return max(waits) <= 3, f"{completed} puts completed in {ARGS.seconds} s; the longest waited {max(waits):.1f} s"


run(case)
