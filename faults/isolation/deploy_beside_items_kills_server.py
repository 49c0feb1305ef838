#!/usr/bin/env python3
"""limits.md: a deploy that does not fit a server's heap is refused. It does not kill the server.

Each of three shards has one queue that holds as much as its share of memory allows. Then one chain of `--channels`
syncs is deployed, once, through the catalog's leader. No server may die.
`--deploys 3 --channels 80000` sends one to each server at once, which can cost the majority.
`--items` stops each queue at so many of 200 KB. With `--control` the queues are empty.
`--old` is another release's launcher.
"""

import os
import time
from functools import partial
from pathlib import Path

from harness import cluster as library
from harness.cluster import Cluster, Verdict, background, options, run, say


def case() -> Verdict:
    args = options(control=False, channels=95_000, heap="256m", old="", deploys=1, items=1000)
    if args.old:
        library.TIDELOCK = Path(args.old).absolute()
    last = args.channels
    chain = f"(in, out) {{ sync(in, x[0]) for i = 1..{last} sync(x[i-1], x[i]) sync(x[{last}], out) }}"
    with Cluster(heap=args.heap) as c:
        c.cli("balancer", "off").check()

        def fill(server: int) -> int:
            queue, seq = c.queue_on(server), 0
            while not args.control and seq < args.items:
                value = os.urandom(100_000).hex()
                if not c.put(f"{queue}/in", "w", seq + 1, value, server, done=seq, timeoutMs=1000).ok:
                    break
                seq += 1
            return seq // 5

        say("MB in the queues:", [held.result() for held in [background(partial(fill, n)) for n in range(3)]])
        leader = c.index(c.call("status", {}).check().body["catalog"]["leader"])

        def deploy(number: int) -> int:
            result = c.try_deploy(f"chain{number}", chain, "--cluster", c.servers[(leader + number) % 3].address)
            say(*[line for line in result.text.splitlines() if not line.startswith("Deploying")][:1])
            return result.code

        codes = [code.result() for code in [background(partial(deploy, n)) for n in range(args.deploys)]]
        time.sleep(3)
        dead = c.dead()
        c.explain_deaths()
    return not dead, f"the deploys exit with {codes}, and {dead} servers died"


if __name__ == "__main__":
    run(case)
