#!/usr/bin/env python3
"""A leader keeps no more in memory than fits the smallest heap among its shard's servers.

Two servers have 6 GiB and a follower 256 MB. Each of 150 buffers gets 40,000 small items, which the leader alone
could keep in its heap. The follower may neither die nor spill, and a buffer must give its items in order.
"""

import json

from harness.cluster import Cluster, Verdict, options, run, until


def case() -> Verdict:
    args = options(buffers=150, items=40_000)
    each = 'transformer<"[value, " + i + "]">(in, m[i]) fifo<1000000>(m[i], out[i])'
    with Cluster(heap="6g") as c:
        c.cli("balancer", "off").check()
        c.stop(2, "kill")
        c.heap = "256m"
        c.up().check()
        c.await_health()
        c.deploy("topic", f"(in, out[1..{args.buffers}]) {{ for i = 1..{args.buffers} {{ {each} }} }}", c.site_of(0))
        c.cli("put", "topic/in", feed="".join(f"{number}\n" for number in range(args.items))).check()
        until(c.dead, 3)
        taken = c.cli("take", "topic/out[1]", "--count", args.items, "--timeout", "30s").check().out.splitlines()
        whole = list(map(json.loads, taken)) == [[number, 1] for number in range(args.items)]
        dead, spilled = c.dead(), "more than fits" in c.servers[2].log.read_text()
        c.explain_deaths()
    return whole and not dead and not spilled, f"{dead} servers died; spilled: {spilled}; whole: {whole}"


if __name__ == "__main__":
    run(case)
