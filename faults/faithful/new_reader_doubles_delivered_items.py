#!/usr/bin/env python3
"""A change is refused if held items "could end as in neither connector" (docs/operations.md, Where held items go).
Every connector here gives an order to at most one port, so none may come twice.

Small and large orders each have a queue with a filter behind it. Once `large` has been read, a change removes its
queue, and gives large orders from the other queue to a port `bulk`. With --way steps those are two changes. With
--control the port keeps the name `large`, and the change is refused.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

SMALL = 'fifo<99>(in, a) filter<"value <= 5">(a, small)'


def case() -> Verdict:
    chosen = options(way=("once", "steps"), control=False)
    port = "large" if chosen.control else "bulk"
    changes = [f"(in, small) {{ {SMALL} }}"] * (chosen.way == "steps")
    changes.append(f'(in, small, {port}) {{ {SMALL} filter<"value > 5">(a, {port}) }}')
    with Cluster(1, "512m") as c:
        c.deploy("orders", f'(in, small, large) {{ {SMALL} fifo<99>(in, b) filter<"value > 5">(b, large) }}')
        for n in range(1, 11):
            c.put("orders/in", "shop", n, n).check()
        came = [c.take("orders/large", "early", seq).check().value for seq in range(1, 6)]
        c.call("done", {"port": "orders/large", "client": "early", "done": 5}).check()
        for body in changes:
            change = c.try_deploy("orders", body, "--yes")
            say(f"deploy: exit {change.code}: {change.text}")
            require(change.code in (0, 1), change.text)
        came += c.drain("orders/small")[0] + c.drain(f"orders/{port}", patience=1)[0]
    return sorted(came) == list(range(1, 11)), f"the orders 1 to 10 came as {came}"


if __name__ == "__main__":
    run(case)
