#!/usr/bin/env python3
"""A semaphore whose permits lie in cells admits one holder after it is changed from 3 permits to 1, or is not changed.

Its permits are three `syncfifo1full` in a row, of which the change makes two plain `syncfifo1`. With --fresh the new
connector is deployed with no old one before it.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

PARTS = "import reo.syncfifo1;\nimport reo.syncfifo1full;"


def semaphore(permits: int) -> str:
    places = " ".join(f"syncfifo1{'full<0>' * (i < permits)}(p{i}, p{i + 1})" for i in range(3))
    return f"(acquire, release) {{ {places} syncdrain(acquire, p3) fifo<10>(p3, h) syncdrain(release, h) sync(h, p0) }}"


def case() -> Verdict:
    chosen = options(fresh=False)
    with Cluster(size=1, heap="256m") as cluster:
        if not chosen.fresh:
            cluster.deploy("permits", semaphore(3), parts=PARTS)
        change = cluster.try_deploy("permits", semaphore(1), "--yes", parts=PARTS)
        say(f"exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        admitted = sum(cluster.put("permits/acquire", "user", seq, seq, timeoutMs=1500).ok for seq in range(1, 5))
    expected = 1 if change.code == 0 else 3
    return admitted == expected, f"a semaphore with {expected} permits admitted {admitted}"


run(case)
