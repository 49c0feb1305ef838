#!/usr/bin/env python3
"""docs/cli.md: if `take` cannot tell the cluster what it wrote, "the name's next run there skips those items".

`take --client billing` writes lines during an outage, is stopped, and says that its next run skips them. The same
command then runs against a second cluster, as for staging, and afterwards against the first again. Each item must be
written once. `--control` leaves the run against the second cluster out."""

import json

from harness import cluster
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run
from harness.stopped_takes import interrupt_in_outage


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="256m") as c:
        lines, told = interrupt_in_outage(c, range(c.size), "--client", "billing")
        require("skips the lines that were written" in told, "it made no note")
        c.up().check()
        again = "take", "queue/out", "--client", "billing", "--follow", "--timeout", "1s"
        if not args.control:
            cluster.PORT = str(int(cluster.PORT) and int(cluster.PORT) + 50)
            with Cluster(size=1, heap="256m") as staging:
                staging.deploy("queue", QUEUE)
                staging.cli(*again).check()
        lines += c.cli(*again).check().out.splitlines()
        numbers = [json.loads(line)[0] for line in lines]
    return numbers == list(range(100)), f"{len(numbers)} lines for 100 items; {len(numbers) - len(set(numbers))} twice"


if __name__ == "__main__":
    run(case)
