#!/usr/bin/env python3
"""A cancel gives all unfinished jobs of its key that were acknowledged before it was sent, and none that was put after
its answer.

Four gates on four machines each give an order to one of two neighbouring yards, so the region is a ring. The first
yard is a `cancellablejobs`. With --shape site there is one gate, which routes to a local port or to a yard with
`durability: site`. Nothing fails, and the sites are 20 ms apart. The script puts an order, awaits the answer, and
then cancels it.
With --way later it is the cancels that come through the gate: it cancels a key, awaits the answer, and then puts an
order. The control makes the region no mesh: it moves a far wire of the ring, or leaves `durability: site` out.
"""

import json
import time
from itertools import combinations

from harness.cluster import Verdict, options, require, run, say
from harness.sites import Client, Sites

ARGS = options(way=("earlier", "later"), shape=("ring", "site"), kind=("jobs", "bag"), control=False, rounds=20, rtt=20)


def gate(number: int, neighbour: int) -> str:
    router = f"xrouter(gate[{number}], to{number}[1..2])"
    return f"{router} sync(to{number}[1], yard[{number}]) sync(to{number}[2], yard[{neighbour}])"


def pin(number: int, site: str) -> list[dict[str, str]]:
    return [{"nodes": nodes, "site": site} for nodes in (f"gate[{number}]", f"yard[{number}]", f"to{number}[*]")]


def case() -> Verdict:
    if ARGS.shape == "ring":
        sites, size, ports = "abcd", 4, "gate[1..4], yard[2..4]"
        gates = " ".join((gate(1, 2), gate(2, 2 if ARGS.control else 3), gate(3, 4), gate(4, 1)))
        rules = [rule for number, site in enumerate(sites, 1) for rule in pin(number, site)] + [
            {"nodes": "*", "site": "a"}
        ]
    else:
        sites, size, ports, gates = "abc", 7, "gate[4], yard[4]", gate(4, 1)
        rules = [*pin(4, "b"), {"nodes": "*", "site": "a"} | ({} if ARGS.control else {"durability": "site"})]
    orders, cancels = ("yard[1]", "near") if ARGS.way == "earlier" else ("near", "yard[1]")
    if ARGS.kind == "jobs":
        ends = "work, result, out, failed"
        buffer = f'cancellablejobs<"value.id", "1h", 3, 1000>({orders}, {ends}, {cancels}, cancelled)'
    else:
        ends, buffer = "work", f'cancellablebag<"value.id", 1000>({orders}, work, {cancels}, cancelled)'
    rtt = ",".join(f"{one}-{other}={ARGS.rtt}ms" for one, other in combinations(sites, 2))
    with Sites("--sites", ",".join(sites), "--rtt", rtt, size=size, heap="256m") as cluster:
        cluster.deploy("yards", f"({ports}, near, {ends}, cancelled) {{ {gates} {buffer} }}", json.dumps(rules))
        home = cluster.leader("yards", "near")
        far = Client(cluster, "yards/gate[4]", "c", cluster.leader("yards", "gate[4]"))
        near, cancelled, work = (Client(cluster, f"yards/{port}", "c", home) for port in ("near", "cancelled", "work"))
        wrong = 0
        for key in range(ARGS.rounds):
            first, second = ({"id": key}, key) if ARGS.way == "earlier" else (key, {"id": key})
            far.put(first, 10).check()
            near.put(second, 10).check()
            time.sleep(0.3)
            piece, job = cancelled.take(10).check().value, work.take(0.3).value
            require(piece["key"] == key, piece)
            if (piece["items"], bool(job)) != (([{"id": key}], False) if ARGS.way == "earlier" else ([], True)):
                wrong += 1
                say(f"order {key}: `cancelled` gave {piece}, and `work` gave {job}")
        if ARGS.way == "earlier":
            return not wrong, f"{wrong} of {ARGS.rounds} orders outlived a cancel that was sent after their answer"
        return not wrong, f"{wrong} of {ARGS.rounds} orders went with a cancel that was answered before they were put"


if __name__ == "__main__":
    run(case)
