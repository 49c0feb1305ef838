#!/usr/bin/env python3
"""A change is refused if held items "could end as in neither connector" (docs/operations.md, Where held items go).
Both connectors here give every order to `out` exactly once, so each held order must come exactly once.

One queue feeds two filters, for urgent and for other orders, and both lead to `out`. The change gives the urgent
filter a queue of its own, so that urgent orders need not wait behind others. With --way merge the change is the
reverse, after the urgent orders have been taken. With --control each filter has a port of its own.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

ITEMS = 10
SHARED = 'fifo<100>(in, queued) filter<"!value.urgent">(queued, slow) filter<"value.urgent">(queued, fast) '
APART = 'fifo<100>(in, queued) filter<"!value.urgent">(queued, slow) '
APART += 'fifo<100>(in, express) filter<"value.urgent">(express, fast) '


def case() -> Verdict:
    chosen = options(way=("split", "merge"), control=False)
    ports = ["fast", "slow"] if chosen.control else ["out"]
    end = "" if chosen.control else "prioritymerger(fast, slow, out)"
    before, after = (f"(in, {', '.join(ports)}) {{ {body + end} }}" for body in (SHARED, APART))
    if chosen.way == "merge":
        before, after = after, before
    arrived: list[int] = []
    seqs = dict.fromkeys(ports, 0)
    with Cluster(1, "512m") as c:

        def take(port: str) -> bool:
            seqs[port] += 1
            answer = c.take(f"orders/{port}", "reader", seqs[port], timeoutMs=500)
            require(answer.status in (200, 409), answer)
            arrived.extend([answer.value["n"]] if answer.ok else [])
            return answer.ok

        c.deploy("orders", before)
        for n in range(1, ITEMS + 1):
            c.put("orders/in", "shop", n, {"n": n, "urgent": n % 2 == 0}).check()
        for _ in range(ITEMS // 2 if chosen.way == "merge" else 0):
            require(take(ports[0]), "an urgent order did not come")
        change = c.try_deploy("orders", after, "--yes")
        say(f"deploy: exit {change.code}: {change.text}")
        require(change.code in (0, 1), change.text)
        while len(arrived) < 3 * ITEMS and any([take(port) for port in ports]):
            pass
    return sorted(arrived) == list(range(1, ITEMS + 1)), f"the acknowledged orders 1 to {ITEMS} came as {arrived}"


if __name__ == "__main__":
    run(case)
