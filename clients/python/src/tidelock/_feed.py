"""A second stream, on which a follower sends a heavy reader its items. Owned by the loop.

The leader sends whatever the reader does not confirm in time, so nothing here watches for silence or tries again.
"""

from collections.abc import Callable
from typing import Protocol

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError
from tidelock._servers import Servers
from tidelock._stream import Stream
from tidelock._ticker import ticks

_REPORT_TICKS = ticks(0.05)


class Reader(Protocol):
    def on_response(self, response: wire.Response) -> None:
        """There are answers."""

    def settled_through(self) -> int:
        """Every operation up to this one has been answered."""


class Feed:
    def __init__(self, servers: Servers, opening: wire.Open, reader: Reader, wake_leader: Callable[[], None]) -> None:
        self._servers = servers
        self._reader = reader
        self._wake_leader = wake_leader
        self._stream: Stream | None = None
        self._last_seq = self._reported = 0
        self._unreported_ticks = _REPORT_TICKS
        self._loss_unreported = False
        try:
            if servers.may_dial(opening.feed.server):
                self._stream = Stream(self, servers, opening.feed.server, opening)
        except TidelockError:
            pass  # There is no token for that server, which loses the feed like any other failure to open it.
        if self._stream is None:
            self._lose()

    def has_news(self) -> bool:
        return self._loss_unreported or self._received() > self._reported

    def tick(self) -> None:
        self._unreported_ticks += 1
        if self._is_report_due():
            self._wake_leader()

    def with_report(self, request: wire.Request | None) -> wire.Request | None:
        """Adds the news to a request for the leader, or makes one if they cannot wait."""
        if request is None and not self._is_report_due():
            return None
        request = request or wire.Request()
        request.received = self._reported = self._received()
        request.feed_lost, self._loss_unreported = self._loss_unreported, False
        self._unreported_ticks = 0
        return request

    def close(self) -> None:
        stream, self._stream = self._stream, None
        if stream is not None:
            stream.cancel()
            self._servers.leave(stream.channel)

    def next_request(self, stream: Stream) -> None:
        return None

    def on_message(self, stream: Stream, response: wire.Response) -> None:
        if response.completed and not stream.dropped:
            last = response.completed[-1]
            self._last_seq = last.first_seq + len(last.steps) - 1
            self._reader.on_response(response)
        elif response.HasField("redirect") or response.HasField("error"):
            self._lose()

    def on_close(self, stream: Stream, final: Code | None, cause: str) -> None:
        if not stream.dropped:
            self._servers.broken(stream.channel)
            self._lose()

    def _lose(self) -> None:
        self.close()
        self._loss_unreported = True
        self._wake_leader()

    def _is_report_due(self) -> bool:
        return self._loss_unreported or (self._unreported_ticks >= _REPORT_TICKS and self.has_news())

    def _received(self) -> int:
        return min(self._last_seq, self._reader.settled_through())
