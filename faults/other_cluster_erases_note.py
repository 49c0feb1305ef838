#!/usr/bin/env python3
"""C12, docs/cli.md: if `take` cannot tell the cluster what it wrote, "the name's next run there skips those items".

`take --client billing` writes lines during an outage, is stopped, and says that its next run skips them. The same
command then runs against a second cluster, as for staging, and afterwards against the first again. Each item must be
written once. `--control` leaves the run against the second cluster out."""

import json
import os
import signal
import time

import cluster
from cluster import QUEUE, Cluster, Verdict, options, require, run, say


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="256m") as c:
        os.environ["XDG_STATE_HOME"] = str(c.root / "state")
        c.deploy("queue", QUEUE)
        c.cli("put", "queue/in", feed="".join(f'[{number}, "{"x" * 1000}"]\n' for number in range(100))).check()
        take = c.start("take", "queue/out", "--count", 100, "--client", "billing")
        assert take.stdout and take.stderr
        first = os.read(take.stdout.fileno(), 1)
        time.sleep(3)
        for server in range(c.size):
            c.stop(server)
        first += os.read(take.stdout.fileno(), 20_000)
        time.sleep(1)
        take.send_signal(signal.SIGINT)
        take.wait(30)
        lines = (first.decode() + take.stdout.read()).splitlines()
        say(told := take.stderr.read().strip())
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
