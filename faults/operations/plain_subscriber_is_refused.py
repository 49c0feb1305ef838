#!/usr/bin/env python3
"""With items held, a subscriber may be added, or removed if its queue is empty (docs/operations.md, Where held items
go).

--way gate: approvals queue for a `syncdrain`, and an audit of the approvals that are used is added. --way row: a
subscriber is added between two fifos in a row, which hold three items. --way leave: it is removed there, with its queue
empty. --way jobs: as row, with a `jobs` in place of its queue. With --control the subscriber is at the output.
"""

from harness.cluster import Cluster, Verdict, options, run, say

GATE = "fifo<9>(order, a) fifo<9>(in, middle) syncdrain(a, middle) sync(a, end) sync(end, out)"
ROW = "fifo<2>(in, middle) fifo<2>(middle, end) sync(end, out)"


def case() -> Verdict:
    chosen = options(way=("gate", "row", "leave", "jobs"), control=False)
    ports, channels = ("in, order, out", GATE) if chosen.way == "gate" else ("in, out", ROW)
    before = f"({ports}) {{ {channels} }}"
    tap = "end" if chosen.control else "middle"
    after = f"({ports}, audit) {{ {channels} fifo<9>({tap}, audit) }}"
    if chosen.way == "jobs":
        after = f'({ports}, w, r, audit, f) {{ {channels} jobs<"", "1h", 3, 9>({tap}, w, r, audit, f) }}'
    if chosen.way == "leave":
        before, after = after, before
    with Cluster(1, "512m") as c:
        c.deploy("c", before)
        for seq in 1, 2, 3:
            c.put("c/in", "writer", seq, seq).check()
        if chosen.way == "leave":
            c.drain("c/audit")
        change = c.try_deploy("c", after, "--yes")
        say(change.text)
        for seq in (1, 2, 3) if chosen.way == "gate" else ():
            c.put("c/order", "writer", seq, seq).check()
        came = c.drain("c/out")[0]
    return change.code == 0 and came == [1, 2, 3], f"the change ended with {change.code}, and {came} came"


if __name__ == "__main__":
    run(case)
