#!/usr/bin/env python3
"""docs/language.md: an equation between two that nothing else defines "belongs to its left side", and "a cell with
none keeps its content". So `b = $m', b = $n'` changes neither cell, whichever equation comes first. The cells start as
1 and 2, and a second port shows them after a take at `b`. With `--control` the rule is `b = $m, b = $n`."""

from harness.cluster import Cluster, Verdict, options, run


def case() -> Verdict:
    args = options(control=False)
    mark = "" if args.control else "'"
    seen = []
    with Cluster(size=1) as c:
        for first, second in ("m", "n"), ("n", "m"):
            rules = f"$m = 1; $n = 2;\n{{b}} b = ${first}{mark}, b = ${second}{mark}\n{{show}} show = $m * 10 + $n"
            c.deploy(first, "(b, show) { cells(b, show) }", parts=f"cells(b!, show!) {{\n#RBA\n{rules}\n}}")
            c.take(f"{first}/b", "reader", 1, timeoutMs=500)
            seen.append(c.take(f"{first}/show", "reader", 1).check().value)
    return seen == [12, 12], f"cells that began as 12 are {seen[0]} with one order, and {seen[1]} with the other"


if __name__ == "__main__":
    run(case)
