"""Three servers that reach each other through a relay, which can hold a link's bytes as a lost packet makes TCP do."""

import base64
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Self

from harness.cluster import background, require
from harness.servers_by_hand import ByHand


class SlowLinks(ByHand):
    def __enter__(self) -> Self:
        super().__enter__()
        self._open = {(a, b): threading.Event() for a in range(3) for b in range(3)}
        for gate in self._open.values():
            gate.set()
        self._listener = socket.create_server(("127.0.0.1", self.port + 27))
        background(self._accept)
        try:
            for server in range(3):
                self.launch(server, [0, 1, 2], "--proxy", f"127.0.0.1:{self.port + 27}")
            require(self.becomes_healthy(3, 60), "the cluster did not start")
        except BaseException:
            self.__exit__()
            raise
        return self

    @contextmanager
    def held(self, sender: int, receiver: int) -> Iterator[None]:
        """What the one sends to the other is delivered, whole and in order, when this ends."""
        self._open[sender, receiver].clear()
        try:
            yield
        finally:
            self._open[sender, receiver].set()

    def _accept(self) -> None:
        while True:
            threading.Thread(target=self._tunnel, args=(self._listener.accept()[0],), daemon=True).start()

    def _tunnel(self, near: socket.socket) -> None:
        with suppress(OSError), near:
            head = b""
            while not head.endswith(b"\r\n\r\n"):
                if not (byte := near.recv(1)):
                    return
                head += byte
            words = head.decode().split()
            port = int(words[1].rpartition(":")[2])
            dialler = self.index(base64.b64decode(words[words.index("Basic") + 1]).decode().partition(":")[0])
            dialled = (port - self.port) // 3
            with socket.create_connection(("127.0.0.1", port)) as far:
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                background(lambda: self._pass(far, near, self._open[dialled, dialler]))
                self._pass(near, far, self._open[dialler, dialled])

    @staticmethod
    def _pass(source: socket.socket, sink: socket.socket, gate: threading.Event) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                gate.wait()
                sink.sendall(data)
        gate.wait()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
