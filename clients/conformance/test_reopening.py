"""What a new session or stream takes over from an earlier one."""

from collections.abc import Iterator

import grpc
from driver import Driver, as_json
from suite import Case, for_each_client
from tidelock import _ports_pb2 as wire

_KEPT = 500
_ITEMS = {1: b'"first"', 300: b'"middle"', _KEPT + 1: b'"new"'}


class StandIn:
    """Refuses every take that has no item, and notes the takes of each request."""

    def __init__(self) -> None:
        self.asked: list[list[int]] = []

    def session(self, requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
        for request in requests:
            seqs = [run.first_seq + index for run in request.takes for index in range(run.count)]
            self.asked += [seqs] if seqs else []
            taken = [wire.Completed(first_seq=seq, steps=[seq], values=[_ITEMS[seq]]) for seq in seqs if seq in _ITEMS]
            yield wire.Response(
                opened=wire.Opened(next_seq=_KEPT + 1) if request.HasField("open") else None,
                completed=taken,
                not_completed=[wire.NotCompleted(seq=seq, refused="timeout") for seq in seqs if seq not in _ITEMS],
                done_saved=request.done,
            )


class Reopening(Case):
    @for_each_client
    def test_a_stream_that_follows_a_leave_keeps_no_put_waiting(self, driver: Driver) -> None:
        keeps: list[bool] = []

        def serve(requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
            for request in requests:
                if request.leave:
                    return
                keeps.extend([request.open.reconnects] if request.HasField("open") else [])
                yield wire.Response(opened=wire.Opened(next_seq=1, is_put_port=True) if request.open.port else None)

        self.connect_to_stand_in(driver, serve)
        writer = driver.writer("a/in", client="crane")
        writer.call("submit", values=[as_json("waits")])
        writer.call("close")
        driver.call("outcomes")
        self.assertEqual((keeps[0], keeps[-1]), (True, False))

    @for_each_client
    def test_kept_refusals_are_read_in_bulk_and_no_new_take_with_them(self, driver: Driver) -> None:
        server = StandIn()
        self.connect_to_stand_in(driver, server.session)
        reader = driver.reader("a/out", client="customs")
        taken = [reader.call("take")["value"] for _ in _ITEMS]
        reader.call("close")
        self.assertEqual(taken, [as_json(word) for word in ("first", "middle", "new")])
        self.assertEqual({seq for seqs in server.asked for seq in seqs}, set(range(1, _KEPT + 2)))
        self.assertLess(len(server.asked), 20)

    @for_each_client
    def test_refusals_behind_an_unacknowledged_item_fill_no_window(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        writer, reader = driver.writer(source), driver.reader(sink, client="customs", window=4)
        writer.put("first")
        reader.call("take")
        reader.call("takes", count=3)
        reader.call("close")
        driver.call("outcomes")
        writer.put("second")
        reader = driver.reader(sink, client="customs", window=4)
        taken = [reader.call("take", timeoutMs=20_000)["value"] for _ in range(2)]
        self.assertEqual(taken, [as_json("first"), as_json("second")])
