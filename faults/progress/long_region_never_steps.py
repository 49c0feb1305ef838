#!/usr/bin/env python3
"""A synchronous region of many hops steps, however long its round trips add up to. There is no fault.

A chain of syncs has each node on a server of its own, at three sites in turn. A take waits at its end, and a put at its
start must complete. `--hops 40 --rtt 80` is the full size. With `--control` the sites are a fifth nearer.
"""

import time

from harness.cluster import Verdict, now, options, require, run, say
from harness.sites import Sites


def case() -> Verdict:
    args = options(hops=11, rtt=290, control=False)
    rtt = args.rtt * 4 // 5 if args.control else args.rtt
    chain = f"(in, out) {{ sync(in, h[0]) {{ sync(h[i-1], h[i]) | i : <1..{args.hops}> }} sync(h[{args.hops}], out) }}"
    rules = "".join(f'- {{nodes: "h[{i}]", site: {"abc"[i % 3]}, spread: true}}\n' for i in range(args.hops + 1))
    with Sites("--rtt", f"a-b={rtt}ms,a-c={rtt}ms,b-c={rtt}ms", size=args.hops + 1, heap="256m") as cluster:
        cluster.deploy("chain", chain, rules)
        fragments = cluster.call("status", {"connector": "chain"}).check().body["connectors"][0]["fragments"]
        require(len(fragments) == args.hops + 1, fragments)
        take = cluster.ask(0, "chain/out", 1, 35)
        time.sleep(5)
        began = now()
        put = cluster.ask(0, "chain/in", 1, 25, "manifest")
        time.sleep(8)
        say(cluster.cli("why", "chain/in").text[:400])
        say(cluster.cli("status", "--check").text.splitlines()[0])
        answer = put.result()
        say(f"the take: {take.result() if answer.ok else 'no item'}")
    took = answer.at - began
    return answer.ok, f"over {args.hops} hops of {rtt} ms, the put was {answer.outcome} after {took:.1f} s"


run(case)
