"""A reader at `feed/out` whose take crosses its redirect."""

import socket
import threading
import time

from harness.cluster import Cluster, Verdict, background, require, until
from harness.port_stream import Stream, takes


def behind(gate: threading.Event, address: str) -> str:
    """Another address of that server, for one connection, whose answers pass only while the gate is set."""
    listener, (host, port) = socket.create_server(("127.0.0.1", 0)), address.split(":")

    def pump(source: socket.socket, sink: socket.socket, gated: bool) -> None:
        while data := source.recv(65536):
            if gated:
                gate.wait()
            sink.sendall(data)

    def serve() -> None:
        client, server = listener.accept()[0], socket.create_connection((host, int(port)))
        background(lambda: pump(client, server, False))
        pump(server, client, True)

    background(serve)
    return f"127.0.0.1:{listener.getsockname()[1]}"


def gets_item(c: Cluster, stream: Stream, gate: threading.Event, via: int) -> Verdict:
    """To be called once the lead has moved. An item is put 1 s after the take, and the gate opens 2 s later."""
    stream.send(takes(1, 1))
    time.sleep(1)
    put = c.ask(via, "feed/in", 1, 30, "item")
    time.sleep(2)
    early = put.done()
    gate.set()
    require(until(lambda: stream.ended == "redirect", 5, 0.01), f"no redirect came: {stream.ended}")
    taken = c.take("feed/out", "reader", 1, via, timeoutMs=2000)
    put.result().check()
    return taken.ok, f"the put completed before the reader was back: {early}; the take got {taken}"
