#!/usr/bin/env python3
"""A `lossy` loses no item for which a live client's take is saved (docs/promises.md, Waiting).

A library's named reader waits behind a proxy, which ends the connection. The reader needs 0.3 s for the next, or 3 s
with `--way slow`. An item put meanwhile must reach the reader. With `--way dead` the reader is killed: a put with no
time to wait must complete, and its item be kept under the reader's name. With `--way http` the reader has no library,
says `stay`, and repeats its take. With `--way plain` it does not say so, and its close must withdraw the take. With
`--way purge` an empty buffer is purged just after the reset, and with `--way stop` the leader is stopped as planned.
The reader then needs 0.6 s. With `--control` the connection stays.
"""

import signal
import time
from functools import partial

from harness import services
from harness.cluster import Cluster, Json, Verdict, background, finish, options, require, run, until
from harness.narrow_link import Proxy
from harness.open_requests import Sent

READER = """import tidelock
reader = tidelock.connect().reader("tap/out", "reader")
print("open")
print(reader.take(timeout=6))"""


def peek(c: Cluster) -> Json:
    return c.call("resume", {"port": "tap/out", "client": "reader", "peek": True}).check().body


def over_http(c: Cluster, stay: bool, control: bool) -> Verdict:
    take = Sent(c, 0, "take", "tap/out", "reader", seq=1, stay=stay)
    require(until(lambda: peek(c)["savedThrough"] == 1, 10, 0.01), "the take got no receipt")
    if not control:
        take.close()
    time.sleep(0.05)
    if not stay:
        require(until(lambda: peek(c)["savedThrough"] == 0, 10, 0.01), "the close withdrew nothing")
    c.put("tap/in", "writer", 1, "item", timeoutMs=0).check()
    time.sleep(0.25)
    repeat = c.take("tap/out", "reader", 1, timeoutMs=2000)
    return repeat.outcome == ("completed" if stay else "refused"), f"the repeated take got {repeat}"


def case() -> Verdict:
    given = options(way=("library", "slow", "dead", "http", "plain", "purge", "stop"), control=False)
    with Cluster(3 if given.way == "stop" else 1, heap="512m") as c:
        c.deploy("tap", "(in, out, a, b) { lossy(in, out) fifo<5>(a, b) }")
        (buffer,) = c.call("inspect", {"connector": "tap"}).check().body["buffers"]
        purge = partial(c.call, "purge", {"connector": "tap", "buffer": buffer["name"]})
        if given.way == "purge":
            purge().check()  # The first is slow.
        if given.way in ("http", "plain"):
            return over_http(c, given.way == "http", given.control)
        leader = c.leader("tap")
        proxy = Proxy(c.servers[leader].address)
        reader = services.start(c, services.command(c, "python", READER), addresses=proxy.address)
        services.hear(reader)
        time.sleep(1)
        if given.way == "dead":
            reader.kill()
            time.sleep(0.1)
            put = c.put("tap/in", "writer", 1, "item", timeoutMs=0)
            kept = [outcome.get("value") for outcome in peek(c)["kept"]]
            return put.ok and kept == ["item"], f"the put got {put}, and the reader's name keeps {kept}"
        reader.send_signal(signal.SIGSTOP)
        if not given.control:
            proxy.end_connections()
        time.sleep(0.05)

        def put_after_upkeep() -> None:
            if given.way == "purge":
                purge().check()
            elif given.way == "stop":
                c.fail("terminate", leader)
            c.put("tap/in", "writer", 1, "item", (leader + 1) % c.size).check()

        putting = background(put_after_upkeep)
        time.sleep({"library": 0.25, "slow": 2.95}.get(given.way, 0.55))
        reader.send_signal(signal.SIGCONT)
        putting.result()
        heard = finish(reader, 20).check().out.strip()
    return heard.startswith("Completed"), f"the reader got {heard}"


run(case)
