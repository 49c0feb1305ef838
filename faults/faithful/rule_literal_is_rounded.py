#!/usr/bin/env python3
"""Long decimals "keep all their digits in comparisons, keys, conversions and results" (docs/language.md, Expressions),
also where they are written in an `#RBA` rule.

A rule sends amounts that equal a price to `exact`, and others to `other`. An amount that is written exactly as the
price must get to `exact`. With --control two filters do the same.
"""

from urllib.request import urlopen

from harness.cluster import Cluster, Verdict, options, run

PRICE = "1.000000000000000001"
SORTER = f"""sorter(a?, same!, rest!) {{
  #RBA
  {{a, same, ~rest}} a = {PRICE}, same = a
  {{a, rest, ~same}} a != {PRICE}, rest = a
}}"""
FILTERS = f'filter<"value == {PRICE}">(in, same) filter<"value != {PRICE}">(in, rest)'


def case() -> Verdict:
    sorting = FILTERS if options(control=False).control else "sorter(in, same, rest)"
    with Cluster(1, "512m") as c:
        c.deploy("c", f"(in, exact, other) {{ {sorting} fifo<9>(same, exact) fifo<9>(rest, other) }}", parts=SORTER)
        put = f'{{"port": "c/in", "client": "writer", "seq": 1, "value": {PRICE}}}'
        urlopen(c.servers[0].http + "/v1/put", put.encode()).close()
        exact, other = c.drain("c/exact")[0], c.drain("c/other")[0]
    return len(exact) == 1 and not other, f"`exact` gave {len(exact)} items, and `other` {len(other)}"


if __name__ == "__main__":
    run(case)
