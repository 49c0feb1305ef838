#!/usr/bin/env python3
"""A filter compares a computed double with an int as it does with the same number written as a double.

language.md: ints and doubles "compare across types". Negating 0.0 gives a zero, which is not below 0, and 0.0 / 0.0
is neither above 1 nor below it. With `--bound double` the bounds are written 0.0 and 1.0.
"""

from harness.cluster import Cluster, Verdict, options, run, say

# The condition, an item, and whether it passes.
CASES = (
    ("-value.debt >= 0%s", {"debt": 0.0}, True),
    ("double(value.count) * value.discount >= 0%s", {"count": 0, "discount": -2.5}, True),
    ("double(value.count) * value.discount < 0%s", {"count": 0, "discount": -2.5}, False),
    ("double(value.load) / double(value.limit) > 1%s", {"load": 0, "limit": 0}, False),
)


def case() -> Verdict:
    given = options(bound=("int", "double"))
    wrong = 0
    with Cluster(1, heap="512m") as c:
        for number, (pattern, item, passes) in enumerate(CASES):
            name, condition = f"sieve{number}", pattern % ("" if given.bound == "int" else ".0")
            c.deploy(name, f'(in, out) {{ filter<"{condition}">(in, x) fifo<10>(x, out) }}')
            c.put(f"{name}/in", "writer", 1, item).check()
            passed = c.take(f"{name}/out", "reader", 1, timeoutMs=1000).ok
            say(f"{condition} {'passed' if passed else 'dropped'} {item}{'' if passed == passes else ': wrong'}")
            wrong += passed != passes
    return wrong == 0, f"{wrong} of {len(CASES)} items went the wrong way"


if __name__ == "__main__":
    run(case)
