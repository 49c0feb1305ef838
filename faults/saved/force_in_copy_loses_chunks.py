#!/usr/bin/env python3
"""A change takes a connector to a distant site, and `undeploy --force` comes while its chunks are being copied.

It holds only kept takes, so it drops nothing, and each must come again. With `--way outage` it holds a backlog, and
the old servers are down until the call has been answered. It must then end undeployed, or with all its items."""

import time

from harness.cluster import Verdict, background, options, require, run, say, until
from harness.long_queue import LongQueue, chunks, keep_takes, large_item
from harness.sites import Sites

OLD, NEW = (f'[{{nodes: "*", site: {site}, durability: site}}]' for site in "ba")


def case() -> Verdict:
    args = options(way=("kept", "outage"), megabytes=300)
    with Sites("--sites", "a,b", "--rtt", "a-b=300ms", size=6, heap="256m") as c:
        queue = LongQueue(c, rules=OLD)
        old = [c.index(server) for server in c.fragment(queue.name)["copies"]]
        if args.way == "kept":
            require(keep_takes(c, queue.name, args.megabytes, old[0]) == args.megabytes, "a take was refused")
        else:
            queue.fill(args.megabytes)
        background(lambda: c.try_deploy(queue.name, "(in, out) { fifo<2000000>(in, out) }", "--yes", rules=NEW))
        require(until(lambda: len(chunks(c, 0)) > 50, 120), "the copy did not begin")
        if args.way == "outage":
            for server in old:
                c.stop(server, "kill")
        say(c.call("undeploy", {"name": queue.name, "force": True}, wait=200))
        c.up().check()
        require(until(lambda: not any(chunks(c, server) for server in old), 300), "the old servers keep their chunks")
        time.sleep(3)
        if args.way == "outage":
            return not c.call("status").check().body["connectors"] or queue.drain(), queue.figure()
        for seq in range(1, args.megabytes + 1):
            if (answer := c.take(f"{queue.name}/out", "reader", seq, timeoutMs=10_000)).value != large_item(seq):
                return False, f"the repeat of take {seq} got {answer}"
        return True, f"{args.megabytes} kept takes came again"


if __name__ == "__main__":
    run(case)
