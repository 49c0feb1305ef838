"""The pipes between a program and its keeper. Each side reads and writes on threads, so neither loop ever blocks."""

import pickle
import threading
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import IO, Any

Message = tuple[Any, ...]


class Channel:
    def __init__(self, incoming: IO[bytes], outgoing: IO[bytes]) -> None:
        self._incoming, self._outgoing = incoming, outgoing
        self._unsent: SimpleQueue[Message | None] = SimpleQueue()
        threading.Thread(target=self._write, name="tidelock-channel", daemon=True).start()

    def send(self, *message: object) -> None:
        self._unsent.put(message)

    def close(self) -> None:
        """The other side reads what was sent, and then the end."""
        self._unsent.put(None)

    def listen(self, hear: Callable[..., None]) -> None:
        """Returns when the other side has closed, or died."""
        with self._incoming, suppress(EOFError, pickle.UnpicklingError):
            while True:
                hear(*pickle.load(self._incoming))

    def _write(self) -> None:
        with suppress(OSError), self._outgoing:
            while message := self._unsent.get():
                pickle.dump(message, self._outgoing)
                if self._unsent.empty():
                    self._outgoing.flush()
