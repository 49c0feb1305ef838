#!/usr/bin/env python3
"""An accepted change gives each held item a fate that the old connector or the new would have given it
(docs/operations.md), which includes an order that both guarantee. Here every connector keeps one berth's events
in order.

Filters share the berths between two queues that lead to one port. A change moves the threshold while berth 4 has events
in the first queue, and its later events go by the second. With --way writer, a port leaves a shared queue in one change
and returns with a queue of its own in the next. With --control the changes only make the queues larger.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say


def lanes(threshold: int) -> str:
    return (
        f'(in, out) {{ filter<"value.berth <= {threshold}">(in, a) fifo<9>(a, out) '
        f'filter<"value.berth > {threshold}">(in, b) fifo<9>(b, out) }}'
    )


WAYS = {
    "threshold": [lanes(5), lanes(2)],
    "writer": [
        "(in, other, out) { sync(in, x) sync(other, x) fifo<9>(x, out) }",
        "(other, out) { sync(other, x) fifo<9>(x, out) }",
        "(in, other, out) { fifo<9>(in, out) sync(other, x) fifo<9>(x, out) }",
    ],
}


def case() -> Verdict:
    chosen = options(way=tuple(WAYS), control=False)
    first, *later = WAYS[chosen.way]
    with Cluster(1, "512m") as c:
        c.deploy("events", first)
        for n in range(1, 5):
            c.put("events/in", "crane", n, {"berth": 4, "n": n}).check()
        for body in [first.replace("<9>", "<20>")] if chosen.control else later:
            change = c.try_deploy("events", body, "--yes")
            say(f"deploy: exit {change.code}: {change.text}")
            require(change.code in (0, 1), change.text)
        # A refusal may have left the connector without this port.
        count = 4 + sum(c.put("events/in", "crane", n, {"berth": 4, "n": n}).ok for n in range(5, 9))
        came = [item["n"] for item in c.drain("events/out")[0]]
    return came == list(range(1, count + 1)), f"the events 1 to {count} of one berth came as {came}"


if __name__ == "__main__":
    run(case)
