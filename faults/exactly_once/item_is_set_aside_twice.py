#!/usr/bin/env python3
"""`dead add --item` sets one item aside, however often it is repeated and whichever server fails (docs/operations.md).

A queue at one site holds equal texts, which meet a number at another. For each text the order is sent to every server,
again and again, while the queue's leader is killed. Exactly that many texts must be letters, and the next must stay.
With `--holder cell` the text is in a `syncfifo1`, which an equal one enters at once.
"""

import time

from harness.cluster import Cluster, Verdict, background, options, require, run, until

BODY = '(in, add, out) { fifo<9>(in, %s fifo1(add, a) binop<"a + b">(a, b, sum) fifo<9>(sum, out) }'
HOLDERS = {"queue": ("b)", "in->b"), "cell": ("inner) syncfifo1(inner, b)", "inner->b:$m")}
RULES = '[{nodes: "in*", site: a}, {nodes: "b", site: a}, {nodes: "*", site: b}]'
ORDERS = 3


def case() -> Verdict:
    way, name = HOLDERS[options(holder=tuple(HOLDERS)).holder]
    holder = {"connector": "c", "buffer": name}
    with Cluster(heap="256m") as c:
        c.deploy("c", BODY % way, RULES, "import reo.binop; import reo.syncfifo1;")
        for seq, item in enumerate(["x"] * (ORDERS + 1), 1):
            c.put("c/in", "writer", seq, item).check()
        c.put("c/add", "writer", 1, 1).check()
        for number in range(ORDERS):
            require(until(lambda: c.call("dead-first", holder).ok, 30), "no first item")
            order = {**holder, "item": c.call("dead-first", holder).check().body["item"]}
            leader = c.leader("c", "b")
            calls = [background(lambda via=via, order=order: c.call("dead-add", order, via)) for via in range(3)]
            time.sleep(0.01 * number)
            c.stop(leader, "kill")
            answers = [call.result() for call in calls]
            via = c.others(leader)[0]
            require(until(lambda: c.call("dead-add", order, via).ok, 30), answers)
            c.up()
            c.await_health()
        stays = until(lambda: c.call("dead-first", holder).ok, 10)
        dead = c.drain("c/dead-letter")[0]
    return stays and dead == ["x"] * ORDERS, f"{ORDERS} orders made {len(dead)} dead letters"


run(case)
