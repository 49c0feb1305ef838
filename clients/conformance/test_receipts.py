"""A client can wait for the receipt of its requests, and a named one withdraws them by saying so."""

from collections.abc import Iterator

import grpc
import tidelock
from driver import Driver, as_json
from suite import Case, field, for_each_client, shared_cluster
from tidelock import _ports_pb2 as wire


class SlowToSave:
    """Gives the receipt for a put only once it has been repeated."""

    def __init__(self, opened: wire.Opened) -> None:
        self.stays = False
        self.asked = 0
        self._opened = opened

    def session(self, requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
        for request in requests:
            self.stays |= request.open.stay
            self.asked += len(request.puts)
            if request.HasField("open"):
                yield wire.Response(opened=self._opened)
            elif request.puts and self.asked == 1:
                yield wire.Response(not_completed=[wire.NotCompleted(seq=1, unknown="its step is in doubt")])
            else:
                yield wire.Response(saved_through=1 if request.puts else 0)


def _deploy(connector: str, body: str) -> str:
    (shared_cluster().folder / f"{connector}.treo").write_text(
        f"import reo.lossy; import reo.prioritymerger; {connector}{body}"
    )
    shared_cluster().run("deploy", f"{connector}.treo")
    return connector


class Receipts(Case):
    @for_each_client
    def test_a_take_that_has_its_receipt_gets_the_next_item(self, driver: Driver) -> None:
        tap = _deploy(f"receipt_{driver.language}", "(in, out) { lossy(in, out) }")
        reader, writer = driver.reader(f"{tap}/out"), driver.writer(f"{tap}/in")
        for round_ in range(20):
            reader.call("takes", count=2)
            self.assertEqual(reader.call("receipt"), {"saved": True})
            writer.put(round_)
            writer.put(-round_)
            self.assertEqual(field("value", driver.call("outcomes")), [as_json(round_), as_json(-round_)])

    def test_a_blocking_reader_can_start_takes_to_await_their_receipt(self) -> None:
        tap = _deploy("ahead", "(in, out) { lossy(in, out) }")
        given = self.cluster.environment
        with tidelock.connect(
            given["TIDELOCK_CLUSTER"], authority=given["TIDELOCK_CA"], token=given["TIDELOCK_TOKEN"]
        ) as connection:
            reader, writer = connection.reader(f"{tap}/out", "audit"), connection.writer(f"{tap}/in")
            reader.take_ahead(2)
            self.assertTrue(reader.receipt())
            writer.put(1)
            writer.put(2)
            self.assertEqual([next(reader).item.parse() for _ in range(2)], [1, 2])

    @for_each_client
    def test_a_port_that_saves_nothing_says_so(self, driver: Driver) -> None:
        reader = driver.reader(shared_cluster().new_meeting()[1])
        reader.call("takes", count=1)
        self.assertEqual(reader.call("receipt"), {"saved": False})
        reader.call("cancel")
        driver.call("outcomes")

    @for_each_client
    def test_the_wait_lasts_through_a_repeat(self, driver: Driver) -> None:
        server = SlowToSave(wire.Opened(is_put_port=True, next_seq=1, saves_requests=True, saved_through=1))
        self.connect_to_stand_in(driver, server.session)
        writer = driver.writer("a/high", client="crane")
        writer.call("submit", values=[as_json(1)])
        self.assertEqual(writer.call("receipt"), {"saved": True})
        self.assertEqual((server.asked, server.stays), (2, True))
        writer.call("close")
        driver.call("outcomes")

    @for_each_client
    def test_a_server_that_gives_no_receipts_is_named(self, driver: Driver) -> None:
        server = SlowToSave(wire.Opened(is_put_port=True, next_seq=1, saves_requests=True))
        self.connect_to_stand_in(driver, server.session)
        writer = driver.writer("a/high", client="crane")
        writer.call("submit", values=[as_json(1)])
        with self.rejects("BAD_REQUEST.*0.6.0"):
            writer.call("receipt")
        writer.call("close")
        driver.call("outcomes")

    @for_each_client
    def test_closing_withdraws_a_named_writers_saved_put(self, driver: Driver) -> None:
        gate = _deploy(f"closed_{driver.language}", "(high, low, out) { prioritymerger(high, low, out) }")
        writer = driver.writer(f"{gate}/high", client="crane")
        writer.call("submit", values=[as_json("called off")])
        writer.call("receipt")
        writer.call("close")
        driver.call("outcomes")
        self.assertEqual(driver.reader(f"{gate}/out").call("take", timeoutMs=200)["outcome"], "refused")
