#!/usr/bin/env python3
"""Takes for which their client has said `done` block nothing and never come back, and `inspect` and `collect` find any
take that does block.

A plain HTTP client takes three items. The queue then gets partitions, and `collect` says done for the three.
`undeploy --forget` must work. With --control `collect` runs before the division.
"""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say


def case() -> Verdict:
    chosen = options(control=False)
    with Cluster(1, "400m") as c:
        c.deploy("q", QUEUE)
        c.call("put", {"port": "q/in", "client": "shop", "seq": 1, "values": ["a", "b", "c"]}).check()
        for seq in 1, 2, 3:
            c.take("q/out", "yard", seq).check()
        if chosen.control:
            c.cli("collect", "q/out", "--client", "yard").check()
        c.try_deploy("q", QUEUE, "--partitions", 2, "--yes").check()
        for _ in range(2):
            say(c.cli("collect", "q/out", "--client", "yard").check().text)
        gone = c.cli("undeploy", "q", "--forget")
    return gone.code == 0, f"after `collect`, `undeploy --forget` exits with {gone.code}: {gone.text}"


if __name__ == "__main__":
    run(case)
