#!/usr/bin/env python3
"""A put that names an output gets 400 and has done nothing, so the name's kept takes there stay. `--control` sends
the put without `done`."""

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, "512m") as c:
        c.deploy("q", QUEUE)
        for seq in range(1, 4):
            c.put("q/in", "app", seq, seq).check()
            c.take("q/out", "app", seq).check()
        wrong = c.put("q/out", "app", 4, 4, done=0 if args.control else 3)
        require(wrong.status == 400, wrong)
        statuses = [c.take("q/out", "app", seq).status for seq in range(1, 4)]
    return statuses == [200] * 3, f"after the 400, repeats of the kept takes got {statuses}"


if __name__ == "__main__":
    run(case)
