"""Loopback relays of limited speed: between the servers, or between the clients and the servers."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Self

from harness.cluster import now, require
from harness.servers_by_hand import ByHand
from harness.slow_links import SlowLinks


def carry(
    source: socket.socket, sink: socket.socket, mbit: Callable[[], float], sizes: list[int] | None = None
) -> None:
    """Passes bytes on at an even pace, about 4 ms' worth at a time. It loses and reorders nothing."""
    due = now()
    with suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(min(1 << 18, max(1400, int(mbit() * 500)))):
            due = max(due, now() - 0.005) + len(data) * 8 / mbit() / 1e6
            time.sleep(max(0, due - now()))
            sink.sendall(data)
            if sizes is not None:
                sizes.append(len(data))
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class NarrowLinks(SlowLinks):
    """Three servers. Each link between two of them carries `mbit` each way."""

    def __init__(self, mbit: float) -> None:
        super().__init__()
        self.mbit = mbit

    def relaunch(self, server: int) -> None:
        self.launch(server, [0, 1, 2], "--proxy", f"127.0.0.1:{self.port + 27}")

    def _pass(self, source: socket.socket, sink: socket.socket, _: threading.Event) -> None:  # type: ignore[override]
        carry(source, sink, lambda: self.mbit)


class NarrowClients(ByHand):
    """Three servers that advertise 127.0.0.2, where each gRPC connection carries `mbit` each way. HTTP is direct."""

    def __init__(self, mbit: float) -> None:
        super().__init__(heap="256m")
        self.mbit = mbit
        self.connections = 0
        self.sent: list[int] = []
        self.received: list[int] = []

    def __enter__(self) -> Self:
        super().__enter__()
        try:
            peers = [f"127.0.0.2:{self.port + 3 * server + 2}" for server in range(3)]
            for server, peer in enumerate(peers):
                self.launch(server, [], "--seeds", ",".join(peers), "--peer", peer, "--advertise", "127.0.0.2")
                port = self.port + 3 * server
                self.servers[server] = self.servers[server]._replace(address=f"127.0.0.2:{port}")
                listener = socket.create_server(("127.0.0.2", port))
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
                threading.Thread(target=self._serve, args=(listener, port), daemon=True).start()
            require(self.becomes_healthy(3), "the cluster did not start")
        except BaseException:
            self.__exit__()
            raise
        return self

    def _serve(self, listener: socket.socket, port: int) -> None:
        while True:
            near = listener.accept()[0]
            self.connections += 1
            with suppress(OSError):
                far = socket.create_connection(("127.0.0.1", port))
                for source, sink, sizes in (near, far, self.sent), (far, near, self.received):
                    threading.Thread(target=carry, args=(source, sink, lambda: self.mbit, sizes), daemon=True).start()
