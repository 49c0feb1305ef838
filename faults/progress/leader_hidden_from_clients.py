#!/usr/bin/env python3
"""One server's client ports swallow all bytes, with no reset, while its peers reach it as before. Clients still reach
the other two, which take its leads within 5 s. After 10 s every connector's p99 is within twice the calm one."""

import time

from harness.cluster import Verdict, background, now, options, run, say
from harness.gray_faults import GRACE, SICK, ClientLink, judge, judge_handover, measure


def case() -> Verdict:
    options()
    with ClientLink() as c:
        queue = c.queue_on(SICK)

        def new_clients() -> None:
            c.impairment_began.wait()
            time.sleep(GRACE)
            began = now()
            put = c.put(f"{queue}/in", "http", 1, 1, timeoutMs=5000)
            say(f"a put over HTTP through a sound server was {put.outcome} after {(now() - began) * 1000:.0f} ms")
            result = c.cli("put", f"{queue}/in", 2, "--timeout", "5s", "--cluster", c.servers[0].address)
            say(f"`tidelock put` through it ended with {result.code} after {now() - began:.1f} s:", result.text)

        probe = background(new_clients)
        groups = measure(c, c.impaired(held=True))
        probe.result()
    return judge(groups, judge_handover(c), "a black hole for clients")


if __name__ == "__main__":
    run(case)
