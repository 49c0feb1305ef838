"""A reader that polls with a short timeout must get items from a broadcast whose other parties are waiting already.

The writer and the other reader wait for the whole run, so each take finds its step enabled. The writer is at one site
and the readers at another, a round trip of 40 ms away, and nothing fails. The poller asks again within 20 ms of each
answer. With --control it pauses for 0.5 s instead. With `--shape tap` the other reader is behind a `lossy`, and never
asks.
"""

import random
import time

from harness.cluster import Verdict, background, now, options, run, say
from harness.sites import Client, Sites, pins

SECONDS = 30
LONGEST_GAP = 8.0
ARGS = options(control=False, shape=("broadcast", "tap"), timeout_ms=15, rtt_ms=40)


def case() -> Verdict:
    with Sites("--rtt", ",".join(f"{pair}={ARGS.rtt_ms}ms" for pair in ("a-b", "a-c", "b-c"))) as c:
        channel = "lossy" if ARGS.shape == "tap" else "sync"
        c.deploy("news", f"(in, x, y) {{ {channel}(in, x) sync(in, y) }}", pins(a="in", c="x y"))
        time.sleep(2)
        end = now() + 1 + SECONDS

        def wait(port: str, via: int) -> None:
            client = Client(c, f"news/{port}", port, via)
            while (left := end - now()) > 0:
                _ = client.put(1, left + 1) if port == "in" else client.take(left + 1)

        partners = [background(lambda: wait("in", 0))]
        if ARGS.shape == "broadcast":
            partners.append(background(lambda: wait("x", 2)))
        time.sleep(1)
        poller, takes, times = Client(c, "news/y", "y", 2), 0, [now()]
        while now() < end:
            takes += 1
            if poller.take(ARGS.timeout_ms / 1000).ok:
                times.append(now())
            time.sleep(0.5 if ARGS.control else random.uniform(0, 0.02))
        for partner in partners:
            partner.result()
        for name in "rounds_total", "short_prefixes_total":
            say(name, [int(c.metric(name, server)) for server in range(c.size)])
        gap = max(later - earlier for earlier, later in zip(times, [*times[1:], end]))
        return gap < LONGEST_GAP, f"{len(times) - 1} of {takes} takes got an item in {SECONDS} s; none for {gap:.1f} s"


run(case)
