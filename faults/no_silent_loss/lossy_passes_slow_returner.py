#!/usr/bin/env python3
"""A `lossy` spares a take that reached a healthy leader long before the put, also during a change.

Promises: a request is saved within about one commit, also during a change, and no timer decides whether an item
may be lost. Each of 100 streams sends one take, 0.1 s after the last, while the connector changes its site.
Answers need 0.4 s to reach them. One that is redirected comes back after `--return-after` seconds. No server has
a fault. With `--way move` or `--way demote` the connector is moved, or its leader hands over. With `--control`
nothing happens.
"""

import queue
import random
import socket
import time
from collections.abc import Callable

from harness.cluster import Json, Verdict, background, now, options, require, run
from harness.port_stream import Stream, connect, takes
from harness.sites import Sites

PORTS = [f"out{number}" for number in range(100)]
BODY = f"(in, {', '.join(PORTS)}) {{ {' '.join(f'lossy(in, {port})' for port in PORTS)} }}"


def pump(source: socket.socket, send: Callable[[bytes], None]) -> None:
    while data := source.recv(65536):
        send(data)


def far(address: str) -> str:
    """Another address of that server, for one connection, whose answers come 0.4 s late."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")
    late: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def serve() -> None:
        client, server = listener.accept()[0], socket.create_connection((host, int(port)))
        background(lambda: pump(client, server.sendall))
        background(lambda: pump(server, lambda data: late.put((now() + 0.4, data))))
        for due, data in iter(late.get, None):
            time.sleep(max(0, due - now()))
            client.sendall(data)

    background(serve)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def case() -> Verdict:
    args = options(return_after=2.5, way=("change", "move", "demote"), control=False)
    with Sites("--rtt", "a-b=100ms,a-c=100ms,b-c=100ms") as c:
        c.deploy("feed", BODY, *[] if args.way == "move" else [c.site_of(0)])
        c.await_health()
        connector = c.call("describe", {"connector": "feed"}).check().body["connector"]
        channels = [connect(server.address) for server in c.servers]
        first = connect(far(c.servers[c.leader("feed")].address))
        streams = [Stream(first, f"feed/{port}", "reader") for port in PORTS]
        for stream in streams:
            stream.send(takes(1, 1))
        time.sleep(2)
        c.put("feed/in", "first", 1, 0).check()
        require(all(stream.await_answers(1, 10) for stream in streams), "the first takes got nothing")

        def read(number: int) -> float | None:
            """When the take was sent on an open stream."""
            time.sleep(number * 0.1)
            if (stream := streams[number]).ended:
                return None
            stream.send(takes(2, 1))
            asked, pause = now(), args.return_after
            stream.await_answers(2, 20)
            served = stream.outcomes["completed"] == 2
            while not served and now() < asked + 30:
                time.sleep(pause)
                channel = channels[1] if args.way == "change" else random.choice(channels)
                pause, stream = 0.02, Stream(channel, f"feed/{PORTS[number]}", "reader")
                stream.send(takes(2, 1))
                served = stream.await_answers(1, 20)
            return asked

        readers = [background(lambda number=number: read(number)) for number in range(len(PORTS))]
        body = {"name": "feed", "connector": connector, "placement": [{"nodes": "*", "site": "b"}]}
        leader = c.leader("feed")
        ways: dict[str, tuple[str, Json]] = {
            "change": ("deploy", body | {"confirm": not args.control}),
            "move": ("move", {"connector": "feed", "to": c.servers[c.others(leader)[0]].id}),
            "demote": ("demote", {"server": c.servers[leader].id}),
        }
        method, request = ways["change" if args.control else args.way]
        time.sleep(0 if args.way == "change" else 1)
        change = background(lambda: c.call(method, request).check())
        sent, puts = dict[int, float](), []
        while not all(reader.done() for reader in readers):
            sent[item := len(sent) + 1] = now()
            puts.append(c.ask(1, "feed/in", 1, 30, item, str(item)))
            time.sleep(0.1)
        change.result()
        require(all(put.result().ok for put in puts), "a put did not complete")
        leads = []
        for port, reader in zip(PORTS, readers):
            if asked := reader.result():
                got = c.take(f"feed/{port}", "reader", 2, timeoutMs=1000).check().value
                leads.append(sent.get(got - 1, asked) - asked)
    passed = sum(lead > 1 for lead in leads)
    most = max(leads)
    return not passed, f"{passed} of {len(leads)} takes were passed by puts sent 1 s later; at most by {most:.2f} s"


run(case)
