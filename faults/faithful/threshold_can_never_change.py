#!/usr/bin/env python3
"""An edit of one number is accepted, or its refusal has a way on that loses nothing.

A component remembers the last reading that it passed on, and reports the rise when a new one is more than 5 higher.
The 5 is changed to 3. No rule empties the cell, so the script follows the documented ways on: it takes all items, and
puts another value in the cell's place. `--control` reports the reading in place of the rise.
"""

from harness.cluster import Cluster, Verdict, options, run, say

PART = """rise<enough:string>(a?, b!) {{
#RBA
$last = 0;
{{a, b}} enough(a, $last), b = {0}, $last' = a
{{a, ~b}} !enough(a, $last)
}}"""
BODY = '(in, out) {{ rise<"a > b + {0}">(in, x) fifo<10>(x, out) }}'


def case() -> Verdict:
    part = PART.format("a" if options(control=False).control else "a - $last")
    with Cluster(size=1, heap="512m") as cluster:
        cluster.deploy("meter", BODY.format(5), parts=part)
        for seq in 1, 2, 3:
            cluster.put("meter/in", "writer", seq, 10 * seq).check()
            cluster.take("meter/out", "reader", seq).check()
            change = cluster.try_deploy("meter", BODY.format(3), "--yes", parts=part)
            say(f"exit {change.code}: {change.text}")
            if change.code == 0:
                break
    return change.code == 0, f"the change exits with {change.code}"


run(case)
