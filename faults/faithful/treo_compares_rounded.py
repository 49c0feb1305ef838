#!/usr/bin/env python3
"""Long decimals "keep all their digits in comparisons" (docs/language.md, Expressions), also in Treo's `if`.

A connector passes items only if its parameter `low` is below `high`. They differ in the 19th digit, or with --control
in the second.
"""

from harness.cluster import Cluster, Verdict, options, run

BODY = """<low:double, high:double>(in, out) {
  if (low < high) { sync(in, passed) } else { filter<"false">(in, passed) } fifo1(passed, out) }"""


def case() -> Verdict:
    stem = "1." + "0" * (0 if options(control=False).control else 17)
    with Cluster(1, "256m") as c:
        c.try_deploy("c", BODY, "--param", f"low={stem}1", "--param", f"high={stem}2").check()
        c.put("c/in", "writer", 1, 1).check()
        came = c.drain("c/out")[0]
    return came == [1], f"{came} came"


if __name__ == "__main__":
    run(case)
