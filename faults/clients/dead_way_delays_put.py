#!/usr/bin/env python3
"""A client is served again within 2 s of a fault (docs/promises.md).

A writer reaches its server through a relay, and learns that server's own address too. After its first large put, the
relay's connections carry nothing more. With `--control` the values are small."""

import socket
import threading
from contextlib import suppress

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import command, hear, start

SERVICE = """
import os, sys, time, tidelock
writer = tidelock.connect().writer("q/in")
writer.put(value := "x" * int(sys.argv[1]))
print("ready")
while not os.path.exists(sys.argv[2]):
    time.sleep(0.01)
began = time.monotonic()
writer.put(value)
print(time.monotonic() - began)"""


def relay(address: str, ends: list[socket.socket], dead: list[socket.socket]) -> str:
    listener = socket.create_server(("127.0.0.1", 0))
    host, port = address.split(":")

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in dead:
                    sink.sendall(data)

    def accept() -> None:
        with suppress(OSError):
            while True:
                pair = listener.accept()[0], socket.create_connection((host, int(port)))
                ends.extend(pair)
                for way in pair, pair[::-1]:
                    threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def case() -> Verdict:
    size = 10 if options(control=False).control else 20_000
    ends: list[socket.socket] = []
    dead: list[socket.socket] = []
    with Cluster(1, "512m") as c:
        c.deploy("q", QUEUE)
        address = relay(c.servers[0].address, ends, dead)
        hear(writer := start(c, command(c, "python", SERVICE), size, c.root / "cut", addresses=address))
        dead += ends
        c.file("cut", "")
        seconds = float(hear(writer))
    return seconds < 2, f"the put took {seconds:.1f} s"


if __name__ == "__main__":
    run(case)
