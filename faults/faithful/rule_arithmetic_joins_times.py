#!/usr/bin/env python3
"""Arithmetic in an `#RBA` rule is CEL's, also on what CEL's own functions give.

`timestamp(a) + duration("1h")` is an hour later, `size(bytes(a))` counts bytes, and `string(bytes(a))` is `a`. A
deploy that refuses such a rule is right too. With `--form transformer` the same expressions are in a transformer.
"""

from harness.cluster import Cluster, Verdict, options, run, say

CASES = (
    ('timestamp(a) + duration("1h")', "2027-01-07T10:00:00Z", "2027-01-07T11:00:00Z"),
    ('duration(a) + duration("30s")', "90s", "120s"),
    ("size(bytes(a))", "hello", 5),
    ("string(bytes(a))", "hello", "hello"),
)


def case() -> Verdict:
    given = options(form=("rule", "transformer"))
    wrong = 0
    with Cluster(1, heap="512m") as c:
        for number, (term, item, expected) in enumerate(CASES):
            name, cel = f"due{number}", term.replace("(a)", "(value)").replace('"', "'")
            rule = f"work(a?, b!) {{ #RBA {{a, b}} b = {term} }}"
            parts = rule if given.form == "rule" else f'work(a, b) {{ transformer<"{cel}">(a, b) }}'
            deployed = c.try_deploy(name, "(in, out) { work(in, x) fifo<10>(x, out) }", parts=parts)
            if deployed.code == 2:
                say(f"{term} is refused: {deployed.text}")
                continue
            deployed.check()
            c.put(f"{name}/in", "writer", 1, item).check()
            got = c.take(f"{name}/out", "reader", 1).check().value
            say(f"{term} of {item!r} gives {got!r}, and CEL gives {expected!r}")
            wrong += got != expected
    return wrong == 0, f"{wrong} of {len(CASES)} results are wrong"


if __name__ == "__main__":
    run(case)
