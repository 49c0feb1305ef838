#!/usr/bin/env python3
"""A key that fails is treated as any failing expression, so of several items only the one at fault is blamed.

Each order is given a berth from a pool, and the pair becomes a job, or enters a join, under a key. --way stored: the
orders come from a fifo, and five of them lack the key's field. They must become the dead letters, and all five berths
must serve the good orders. --way put: the key reads the berth, and the only berth lacks the field. It must become a
dead letter, and the good order that is put must not be refused for it. --control: a filter before the buffer reads the
same field, so that it fails first.
"""

from harness.cluster import Cluster, Json, Verdict, options, run, say

IMPORTS = "import reo.binop;"
BODY = """(order, berth, PORTS) {
  ENTRY(order, o)
  fifo<100>(berth, b)
  binop<"{'order': a, 'berth': b}">(o, b, pair)
  CHECK(pair, x[1])
  BUFFER
}"""
BUFFERS = {
    "jobs": ("next, result, out, failed", 'jobs<"KEY", "1h", 3, 100>(x[1], next, result, out, failed)'),
    "join": ("x[2], both, next", 'join<"KEY", "0s", 100>(x[1..2], both, next)'),
}
ARGS = options(way=("stored", "put"), buffer=("jobs", "join"), control=False)


def deploy(c: Cluster, entry: str, key: str) -> None:
    ports, buffer = BUFFERS[ARGS.buffer]
    body = BODY.replace("PORTS", ports).replace("BUFFER", buffer).replace("ENTRY", entry)
    c.deploy(
        "d", body.replace("CHECK", 'filter<"KEY != 0">' if ARGS.control else "sync").replace("KEY", key), parts=IMPORTS
    )


def letters(c: Cluster) -> list[Json]:
    return [letter["value"] for letter in c.call("dead-list", {"connector": "d"}).check().body["letters"]]


def stored(c: Cluster) -> Verdict:
    deploy(c, "fifo<100>", "value.order.ship")
    for n in range(1, 6):
        c.put("d/berth", "yard", n, {"berth": n}).check()
    for n in range(1, 11):
        c.put("d/order", "carrier", n, {"shp" if n % 2 else "ship": n}).check()
    served, dead = len(c.drain("d/next")[0]), letters(c)
    say("letters:", dead)
    berths = sum("berth" in letter for letter in dead)
    return served == 5 and not berths, f"{berths} of 5 good berths are dead letters; {served} of 5 good orders got one"


def put(c: Cluster) -> Verdict:
    deploy(c, "sync", "value.berth.name")
    c.put("d/berth", "yard", 1, {"nme": "north"}).check()
    answers = [c.put("d/order", "carrier", n, {"ship": n}, timeoutMs=100) for n in range(1, 31)]
    say("the last put:", answers[-1])
    blamed, dead = sum(answer.body.get("reason") != "timeout" for answer in answers), len(letters(c))
    return not blamed and dead == 1, f"{blamed} of 30 good orders were blamed; the bad berth made {dead} letters"


def case() -> Verdict:
    with Cluster() as c:
        return (stored if ARGS.way == "stored" else put)(c)


if __name__ == "__main__":
    run(case)
