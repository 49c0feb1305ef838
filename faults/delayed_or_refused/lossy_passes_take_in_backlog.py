#!/usr/bin/env python3
"""A `lossy` loses nothing past a take that reached a healthy cluster seconds before.

The `lossy` is fed at site b and read at site a, where readers of another port of the same connector poll in bulk:
each of `--clients` streams sends 65,536 takes with a timeout of 0. One take then goes to the `lossy`'s port, at its
leader. From 3 s later, items are put one by one. The take must get the first. With `--control` the polls go to
another connector.
With `--known` the reader has polled through that server before.
"""

import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from harness.cluster import Cluster, Verdict, now, options, require, run, say
from harness.port_stream import Stream, connect, takes
from harness.sites import Client, pins

STREAMS: list[Stream] = []


def poll(address: str, port: str, clients: int) -> None:
    channel = connect(address)
    STREAMS.extend(Stream(channel, port, f"client{n}") for n in range(clients))
    require(all(stream.opened.wait(20) for stream in STREAMS), "the streams did not open")
    for stream in STREAMS:
        stream.send(takes(1, 65_536, timeout_ms=0))


def hang_up() -> None:
    for stream in STREAMS:
        stream.close()


def case() -> Verdict:
    args = options(control=False, known=False, clients=120)
    with Cluster(heap="1g") as c, ProcessPoolExecutor(1, get_context("spawn")) as apart:
        c.await_health()
        c.call("balancer", {"on": False}).check()
        c.deploy("feed", "(in, out, src, tap) { sync(in, out) lossy(src, tap) }", pins(a="in out tap", b="src"))
        c.deploy("other", "(in, out) { sync(in, out) }", c.site_of(0))
        home, writer = c.leader("feed", "tap"), Client(c, "feed/src", "writer", c.leader("feed", "src"))
        writer.put(0, 10).check()
        if args.known:
            c.ask(home, "feed/tap", 1, 0).result()
        apart.submit(poll, c.servers[home].address, "other/out" if args.control else "feed/out", args.clients).result()
        time.sleep(1)
        sent, take = now(), c.ask(home, "feed/tap", 1 + args.known, 60)
        time.sleep(3)
        put_at: dict[int, float] = {}
        while not take.done() and now() < sent + 30:
            began, item = now() - sent, len(put_at) + 1
            if writer.put(item, 5).ok:
                put_at[item] = began
            time.sleep(0.2)
        writer.put(len(put_at) + 1, 30)
        answer = take.result()
        say(f"the take was answered after {answer.at - sent:.1f} s: {answer}")
        lost = [at for item, at in put_at.items() if not answer.ok or item < answer.value]
        require(c.leader("feed", "tap") == home, "the leader changed")
        apart.submit(hang_up).result()
    return not lost, f"{len(lost)} items were lost, put up to {max(lost, default=0):.1f} s after the take was sent"


if __name__ == "__main__":
    run(case)
