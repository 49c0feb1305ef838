"""At a crowded server, an idle session gives up its stream, and its caller cannot tell."""

import queue
from collections.abc import Iterator
from contextlib import suppress

import grpc
from suite import Case
from tidelock import _ports_pb2 as wire

_GENERATION = 7


class Crowded:
    """Completes puts, and notes for each stream its opening and the done that it had saved when it ended."""

    def __init__(self) -> None:
        self.ended: queue.Queue[tuple[wire.Open, int]] = queue.Queue()

    def session(self, requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
        opening, saved = next(requests).open, 0
        try:
            yield wire.Response(opened=wire.Opened(is_put_port=True, next_seq=1, generation=_GENERATION))
            with suppress(grpc.RpcError):
                for request in requests:
                    saved = max(saved, request.done if request.ping else 0)
                    completed = [wire.Completed(first_seq=run.first_seq, steps=[1]) for run in request.puts]
                    yield wire.Response(completed=completed, done_saved=saved, ping_after_ms=1000)
        finally:
            self.ended.put((opening, saved))


class Resting(Case):
    def test_an_idle_writer_saves_its_done_and_goes_on_in_its_generation(self) -> None:
        servers = [Crowded() for _ in self.drivers]
        writers = []
        for driver, server in zip(self.drivers, servers):
            self.connect_to_stand_in(driver, server.session)
            writers.append(driver.writer("a/in", client="crane"))
            writers[-1].put("a")
        for driver, server, writer in zip(self.drivers, servers, writers):
            with self.subTest(driver.language):
                self.assertEqual(server.ended.get(timeout=30)[1], 1)
                self.assertEqual(writer.put("b")["seq"], 2)
                writer.call("close")
                opening, saved = server.ended.get(timeout=30)
                self.assertEqual((opening.resume, opening.generation, saved), (False, _GENERATION, 2))
