#!/usr/bin/env python3
"""Bad puts that suit none of a buffer's items cost it none (docs/semantics.md), however they reach the expression."""

from harness.cluster import Cluster, Verdict, options, run, say

BOOKING = 'fifo<3>(free, b) binop<"a + b">(a, b, out)'
ONE = f"(in1, free, out) {{ sync(in1, a) {BOOKING} }}"
TWO = f"(in1, in2, free, out) {{ sync(in1, inner) sync(in2, inner) sync(inner, a) {BOOKING} }}"
WHOLE, CUT = '[{nodes: "*", site: a}]', '[{nodes: "in*", site: b}, {nodes: "*", site: a}]'


def case() -> Verdict:
    letters, rules = {}, CUT if options(cut=False).cut else WHOLE
    with Cluster() as c:
        for name, body in ("one", ONE), ("merged", TWO):
            c.deploy(name, body, rules, "import reo.binop;")
            for number in 1, 2, 3:
                c.put(f"{name}/free", "pool", number, number).check()
            c.ask(0, f"{name}/out", 1, 30)
            for seq in range(1, 26):
                answer = c.put(f"{name}/in1", "asker", seq, "text", timeoutMs=2000)
            say(name, answer)
            letters[name] = c.drain(f"{name}/dead-letter")[0]
    return not any(letters.values()), f"dead letters after 25 bad puts: {letters}"


run(case)
