#!/usr/bin/env python3
"""An accepted change gives each held item a fate that the old connector or the new would have given it
(docs/operations.md). Every connector here keeps a payment of 1,000 from `out` for at least an hour.

--way lanes: one change shortens the delay for small payments, and sends large ones to `review` instead.
--way steps: two delays in a row swap their times in two changes, the longer time first. In one change that is refused.
--way join: one change moves the hour from a join's deadline to the delay before it.
With --control the change only makes the buffers larger.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say

ROW = '(in, out) { delay<"%s", 9>(in, x) delay<"%s", 9>(x, out) }'
JOIN = (
    '(in, veto, out, vetoed) { delay<"%s", 9>(in, p[1]) sync(veto, p[2]) join<"value", "%s", 9>(p[1..2], vetoed, out) }'
)
WAYS = {
    "lanes": [
        '(in, out) { sync(in, a) delay<"1h", 9>(a, out) }',
        '(in, out, review) { filter<"value < 10">(in, a) delay<"1s", 9>(a, out) filter<"value >= 10">(in, review) }',
    ],
    "steps": [ROW % ("100ms", "1h"), ROW % ("1h", "1h"), ROW % ("1h", "100ms")],
    "join": [JOIN % ("100ms", "1h"), JOIN % ("1h", "100ms")],
}


def case() -> Verdict:
    chosen = options(way=tuple(WAYS), control=False)
    first, *later = WAYS[chosen.way]
    with Cluster(1, "512m") as c:
        c.deploy("pay", first)
        c.put("pay/in", "shop", 1, 1000).check()
        time.sleep(1)
        for body in [first.replace(", 9>", ", 20>")] if chosen.control else later:
            change = c.try_deploy("pay", body, "--yes")
            say(f"deploy: exit {change.code}: {change.text}")
            require(change.code in (0, 1), change.text)
        answer = c.take("pay/out", "bank", 1, timeoutMs=2000)
        require(answer.status in (200, 409), answer)
    return not answer.ok, f"seconds after the put, a take at out got {answer}"


if __name__ == "__main__":
    run(case)
