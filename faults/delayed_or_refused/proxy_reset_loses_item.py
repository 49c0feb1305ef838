#!/usr/bin/env python3
"""A `lossy` loses no item for which a live client's take is saved (docs/promises.md, Waiting).

A library's reader waits behind a proxy, which ends the connection. The reader needs 0.3 s for the next. An item put
meanwhile must reach the reader. With `--way dead` the reader is killed, and a timed put or its repeat must complete
within 2 s. With `--way http` the reader has no library, and repeats its take. With `--control` the connection stays.
With `--way purge` an empty buffer is purged just after the reset, and with `--way stop` the leader is stopped as
planned. The reader then needs 0.6 s.
"""

import signal
import time
from functools import partial

from harness import services
from harness.cluster import Cluster, Verdict, background, finish, options, run
from harness.narrow_link import Proxy
from harness.open_requests import Sent

READER = """import tidelock
reader = tidelock.connect().reader("tap/out", "reader")
print("open")
print(reader.take(timeout=6))"""


def over_http(c: Cluster, control: bool) -> Verdict:
    take = Sent(c, 0, "take", "tap/out", "reader", seq=1)
    time.sleep(1)
    if not control:
        take.close()
    time.sleep(0.05)
    put = background(lambda: c.put("tap/in", "writer", 1, "item"))
    time.sleep(0.25)
    repeat = c.take("tap/out", "reader", 1, timeoutMs=2000)
    put.result().check()
    return repeat.ok, f"the repeated take got {repeat}"


def case() -> Verdict:
    given = options(way=("library", "dead", "http", "purge", "stop"), control=False)
    with Cluster(3 if given.way == "stop" else 1, heap="512m") as c:
        c.deploy("tap", "(in, out, a, b) { lossy(in, out) fifo<5>(a, b) }")
        (buffer,) = c.call("inspect", {"connector": "tap"}).check().body["buffers"]
        purge = partial(c.call, "purge", {"connector": "tap", "buffer": buffer["name"]})
        if given.way == "purge":
            purge().check()  # The first is slow.
        if given.way == "http":
            return over_http(c, given.control)
        leader = c.leader("tap")
        proxy = Proxy(c.servers[leader].address)
        reader = services.start(c, services.command(c, "python", READER), addresses=proxy.address)
        services.hear(reader)
        time.sleep(1)
        if given.way == "dead":
            reader.kill()
            time.sleep(0.1)
            began = time.monotonic()
            put = c.put("tap/in", "writer", 1, "item", timeoutMs=0)
            while put.outcome == "unknown" and time.monotonic() - began < 2:
                put = c.put("tap/in", "writer", 1, "item", timeoutMs=0)
            seconds = time.monotonic() - began
            return put.ok and seconds < 2, f"after {seconds:.1f} s, the put got {put}"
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
        time.sleep(0.25 if given.way == "library" else 0.55)
        reader.send_signal(signal.SIGCONT)
        putting.result()
        heard = finish(reader, 20).check().out.strip()
    return heard.startswith("Completed"), f"the reader got {heard}"


run(case)
