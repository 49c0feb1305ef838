#!/usr/bin/env python3
"""The lists that wait at `cancelled` take no places, so they refuse no change that keeps their buffer as it is."""

from harness.cluster import Cluster, Verdict, run

BODY = '(in, out, cancel, gone, x, y) { cancellablebag<"value", 2>(in, out, cancel, gone) fifo<%d>(x, y) }'


def case() -> Verdict:
    with Cluster(1, "256m") as c:
        c.deploy("c", BODY % 1)
        for seq in 1, 2:
            c.put("c/in", "shop", seq, seq).check()
            c.put("c/cancel", "shop", seq, 10 + seq).check()
        change = c.try_deploy("c", BODY % 2, "--yes")
        left = [c.drain(f"c/{port}")[0] for port in ("out", "gone")]
    return change.code == 0 and list(map(len, left)) == [2, 2], f"the change exits with {change.code}; then came {left}"


if __name__ == "__main__":
    run(case)
