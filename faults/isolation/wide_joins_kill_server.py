#!/usr/bin/env python3
"""Joins of 256 inputs get items with new keys at one input until they wait, and then another connector filters items of
2 MB. No server dies, and the groups leave half the heap free. `--control` gives the joins two
inputs.
"""

from functools import partial

from harness.cluster import QUEUE, Cluster, Verdict, background, now, options, run, say
from harness.heap import live_bytes


def fill(c: Cluster, name: str, end: float) -> int:
    sent = 0
    while now() < end:
        body = {"port": f"{name}/in[1]", "client": "p", "seq": sent + 1, "done": sent, "timeoutMs": 5000}
        if not c.call("put", body | {"values": list(range(sent, sent + 1000))}, wait=20).ok:
            break
        sent += 1000
    return sent


def case() -> Verdict:
    args = options(control=False, joins=1, heap="512m")
    inputs = 2 if args.control else 256
    with Cluster(1, args.heap) as c:
        c.deploy("q", QUEUE)
        c.deploy("big", '(in, out) { filter<"value.size() > 0">(in, a) fifo<10>(a, out) }')
        names = [f"j{each}" for each in range(args.joins)]
        for name in names:
            c.deploy(
                name, f'(in[1..{inputs}], out, late) {{ join<"value", "1d", 10000000>(in[1..{inputs}], out, late) }}'
            )
        fills = [background(partial(fill, c, name, now() + 45)) for name in names]
        groups = sum(each.result() for each in fills)
        share = live_bytes(c.servers[0].pid) / c.metric("heap_limit_bytes", 0)
        say(f"{share:.0%} of the heap is live")
        for seq in range(1, 4):
            say("a large item:", c.put("big/in", "p", seq, [{"a": [1]}] * 170_000, timeoutMs=8000))
        works, died = c.put("q/in", "p", 1, 1, timeoutMs=5000).ok, c.dead()
        c.explain_deaths()
    right = works and not died and share < 0.5
    return right, f"after {groups} open groups, {died} servers died; the other queue works: {works}"


if __name__ == "__main__":
    run(case)
