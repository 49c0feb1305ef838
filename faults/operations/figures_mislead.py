#!/usr/bin/env python3
"""What `top`, `why` and the metrics show is true. --figure picks one:

refusals  Puts that an expression refuses count as neither puts nor steps.
counters  A connector's counters do not fall when it leaves a server.
bytes     A buffer that holds as many bytes as it may is full, however many places are free.
silence   A server that does not answer holds an unknown number of items, and not 0.
letters   `top` counts the dead letters, also those on disk, and they hold no writer back.
"""

import json

from harness.cluster import QUEUE, Cluster, Json, Verdict, options, require, run, until

CHECKED = 'filter<"value.amount > 0">'


def top(c: Cluster, via: int = 0) -> Json:
    return c.call("top", {}, via).check().body


def refusals(c: Cluster) -> Verdict:
    c.deploy("picky", f"(in, out) {{ {CHECKED}(in, a) fifo<10>(a, out) }}")
    leader = c.leader("picky")
    for seq in range(1, 51):
        c.put("picky/in", "shop", seq, {"amout": 1})
    c.put("picky/in", "shop", 51, {"amount": 1}).check()
    require(until(lambda: c.metric("buffer_items{", leader) == 1, 20), "the item was never sampled")
    counts = [c.metric(name, leader) for name in ("connector_puts_total", "connector_steps_total")]
    return counts == [1, 1], f"after 50 refusals and one step, the puts and steps are {counts}"


def counters(c: Cluster) -> Verdict:
    c.deploy("queue", QUEUE)
    home = c.leader("queue")
    for seq in range(1, 11):
        c.put("queue/in", "shop", seq, seq).check()
    require(until(lambda: c.metric("connector_puts_total", home) == 10, 20), "the puts were never counted")
    for server in c.others(home)[0], home:
        c.cli("move", "queue", "--to", c.servers[server].id).check()
    c.put("queue/in", "shop", 11, 11).check()
    require(until(lambda: c.metric("buffer_items{", home) == 11, 20), "the last item was never sampled")
    total = c.metric("connector_puts_total", home)
    return total == 11, f"the counter is {total:.0f} after 11 puts"


def full_of_bytes(c: Cluster) -> Verdict:
    c.try_deploy("queue", "(in, out) { fifo<1000000>(in, out) }", "--max-bytes", "50MB").check()
    seq = 1
    while c.put("queue/in", "shop", seq, f"{seq}" + "x" * 1_000_000, timeoutMs=3000).ok:
        seq += 1
    shares = [top(c)["connectors"][0]["fill"], c.call("status", {}).body["connectors"][0]["buffers"][0].get("fullness")]
    return shares == [1, 1], f"with {seq - 1} MB and its writer held back, top and status give a fullness of {shares}"


def silence(c: Cluster) -> Verdict:
    c.put(f"{c.queue_on(1)}/in", "shop", 1, 1).check()
    c.stop(1, "kill")
    held = next(server["bufferedItems"] for server in top(c)["servers"] if server["id"] == c.servers[1].id)
    return held is None, f"a silent server holds {held} items"


def letters(c: Cluster) -> Verdict:
    c.deploy("picky", f"(in, out) {{ fifo<1000>(in, a) {CHECKED}(a, b) fifo<10>(b, out) }}")
    c.cli("put", "picky/in", feed=c.file("items", (json.dumps({"amout": 1}) + "\n") * (65_536 + 1000))).check()
    c.put("picky/in", "careful", 1, {"amount": 1}, timeoutMs=10_000).check()

    def counted() -> int:
        return sum(connector["deadLetters"] or 0 for connector in top(c)["connectors"])

    return until(lambda: counted() == 66_536, 20), f"top counts {counted()} of 66536 dead letters"


def case() -> Verdict:
    figures = dict(refusals=refusals, counters=counters, bytes=full_of_bytes, silence=silence, letters=letters)
    judge = figures[options(figure="refusals").figure]
    with Cluster() as c:
        return judge(c)


run(case)
