#!/usr/bin/env python3
"""An expression that fails never drops an item silently, and never wedges the connector (docs/language.md#expressions).

A component keeps the sum and the count of its puts, and gives their mean. A reader asks before the first put, so the
expression divides by 0. Then 10, 20 and 30 are put. Each must be refused, or be a dead letter, or count towards the
mean, at the latest once the dead letters have been sent back. `--control` leaves the early reader out.
"""

import json

from harness.cluster import Cluster, Verdict, options, run, say

MEAN = """mean(amount?, result!) {
  #RBA
  $sum = 0; $count = 0;
  {amount} $sum' = $sum + amount, $count' = $count + 1
  {result} result = $sum / $count
}"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="512m") as cluster:
        cluster.deploy("scale", "(in, out) { mean(in, out) }", parts=MEAN)
        if not args.control:
            say("the early take:", cluster.take("scale/out", "early", 1, timeoutMs=500))
        puts = {
            value: cluster.put("scale/in", "w", seq, value, timeoutMs=3000) for seq, value in enumerate((10, 20, 30), 1)
        }
        say("the puts:", puts)
        first = cluster.take("scale/out", "r", 1, timeoutMs=3000)
        say("a take after them:", first)
        letters = json.loads(cluster.cli("dead", "list", "scale", "--json").check().out)["letters"]
        say("dead letters:", [(letter["buffer"], letter["value"]) for letter in letters])
        if letters:
            say("dead retry:", cluster.cli("dead", "retry", "scale", "--all").last_line)
        last = cluster.take("scale/out", "r", 2, timeoutMs=3000)
        say("a take after that:", last)
        owed = [value for value, put in puts.items() if put.ok and value not in [each["value"] for each in letters]]
        right = not owed or (last.ok and last.value == sum(owed) // len(owed))
        return right, (
            f"the puts {owed} were acknowledged; their mean was {first.value if first.ok else first.outcome}, "
            f"and {last.value if last.ok else last.outcome} after the dead letters went back"
        )


run(case)
