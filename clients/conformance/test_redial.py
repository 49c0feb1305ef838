"""A connection that a partition has left carrying nothing is replaced."""

from collections.abc import Iterator

import grpc
from driver import Driver
from suite import Case, for_each_client
from tidelock import _ports_pb2 as wire


class StandIn:
    """Completes puts. At the first `done` it ends the stream, and from then on says nothing on that connection."""

    def __init__(self) -> None:
        self._silent_peer: str | None = None

    def session(self, requests: Iterator[wire.Request], context: grpc.ServicerContext) -> Iterator[wire.Response]:
        silent = context.peer() == self._silent_peer
        for request in (request for request in requests if not silent):
            if request.done and self._silent_peer is None:
                self._silent_peer = context.peer()
                yield wire.Response(redirect=wire.Redirect())
                return
            yield wire.Response(
                opened=wire.Opened(is_put_port=True, next_seq=1) if request.HasField("open") else None,
                completed=[wire.Completed(first_seq=run.first_seq, steps=[1]) for run in request.puts],
                done_saved=request.done,
            )


class Redial(Case):
    @for_each_client
    def test_an_old_connection_that_greets_no_stream_is_replaced(self, driver: Driver) -> None:
        """A client counts in its own ticks. `close` gives up after half of those for which a silent stream is kept."""
        self.connect_to_stand_in(driver, StandIn().session)
        writer = driver.writer("a/in", client="crane")
        self.assertEqual(writer.put("a")["outcome"], "completed")
        writer.call("close")
