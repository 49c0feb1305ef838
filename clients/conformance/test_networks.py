"""Slow links, dead sockets, proxies that reset streams, and leaders that cannot be reached."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import suppress

import grpc
from driver import Driver, as_json
from suite import Case, for_each_client
from tidelock import _ports_pb2 as wire

_BYTES_PER_SECOND = 80_000
# It takes 25 s to cross, which is past the clients' patience with silence, and the server's.
_LARGE = as_json("x" * 2_000_000)


class Relay:
    """A slow way to one server. Its clients also learn the server's own address, and must not take it for another."""

    def __init__(self, port: int) -> None:
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self._sockets = [self._listener]
        self._dead: list[socket.socket] = []
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.carried = 0
        threading.Thread(target=self._serve, args=(port,), daemon=True).start()

    def swallow(self) -> None:
        """The connections so far carry nothing more, and stay open."""
        self._dead = self._sockets.copy()

    def close(self) -> None:
        for end in self._sockets:
            with end, suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def _serve(self, port: int) -> None:
        with suppress(OSError):
            while True:
                ends = self._listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                self._sockets += ends
                for way in ends, ends[::-1]:
                    threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(4096):
                time.sleep(len(data) / _BYTES_PER_SECOND)
                if source not in self._dead:
                    self.carried += len(data)
                    sink.sendall(data)


def _echo(requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
    """Completes the first operation of each run. A port is an input if its name ends in `in`."""
    for request in requests:
        opened = wire.Opened(is_put_port=request.open.port.endswith("in"), next_seq=1)
        puts = [wire.Completed(first_seq=run.first_seq, steps=[1]) for run in request.puts]
        takes = [wire.Completed(first_seq=run.first_seq, steps=[1], values=[b"1"]) for run in request.takes]
        yield wire.Response(
            opened=opened if request.HasField("open") else None, completed=puts + takes, done_saved=request.done
        )


class Networks(Case):
    def relay_to(self, port: int) -> Relay:
        relay = Relay(port)
        self.addCleanup(relay.close)
        return relay

    def assert_each_crosses_once(self, relays: list[Relay]) -> None:
        for driver, relay in zip(self.drivers, relays):
            with self.subTest(driver.language):
                self.assertEqual(driver.receive()["outcome"], "completed")
                self.assertAlmostEqual(relay.carried / len(_LARGE["json"]), 1, delta=0.05)

    def test_a_slow_put_is_sent_once(self) -> None:
        leader = self.cluster.ports[self.cluster.leader()]
        relays = [self.relay_to(leader) for _ in self.drivers]
        source, _ = self.cluster.new_queue()
        for driver, relay in zip(self.drivers, relays):
            self.cluster.connect(driver, cluster=relay.address).writer(source).send("put", value=_LARGE)
        self.assert_each_crosses_once(relays)

    def test_a_slow_item_is_fetched_once(self) -> None:
        leader = self.cluster.ports[self.cluster.leader()]
        relays = [self.relay_to(leader) for _ in self.drivers]
        source, sink = self.cluster.new_queue()
        for driver, relay in zip(self.drivers, relays):
            driver.writer(source).call("put", value=_LARGE)
            self.cluster.connect(driver, cluster=relay.address).reader(sink).send("take")
        self.assert_each_crosses_once(relays)

    @for_each_client
    def test_a_dead_way_is_soon_left_though_it_has_carried_large_values(self, driver: Driver) -> None:
        relay = self.relay_to(self.cluster.ports[self.cluster.leader()])
        source, sink = self.cluster.new_queue()
        connection = self.cluster.connect(driver, cluster=relay.address)
        writer, reader = connection.writer(source), connection.reader(sink)
        value = as_json("x" * 20_000)
        writer.call("put", value=value)
        reader.call("take")
        relay.swallow()
        self.assertEqual(writer.call("put", value=value, timeoutMs=5000)["outcome"], "completed")
        self.assertEqual(reader.call("take", timeoutMs=5000)["outcome"], "completed")

    def test_a_large_put_outlasts_stalls_on_every_way(self) -> None:
        def stalling(requests: Iterator[wire.Request], context: grpc.ServicerContext) -> Iterator[wire.Response]:
            for response in _echo(requests, context):
                if response.HasField("opened"):
                    response.opened.others_silent = True
                time.sleep(3 if response.completed else 0)
                yield response

        for driver in self.drivers:
            ways = ",".join(f"127.0.0.1:{self.start_stand_in(stalling)}" for _ in range(2))
            self.cluster.connect(driver, cluster=ways, authority="", token="")
            driver.writer("a/in", client="a").send("put", value=as_json("x" * 20_000), timeoutMs=20_000)
        for driver in self.drivers:
            with self.subTest(driver.language):
                self.assertEqual(driver.receive()["outcome"], "completed")

    def test_a_socket_that_carries_nothing_is_replaced_after_ten_seconds(self) -> None:
        relay = self.relay_to(self.start_stand_in(_echo))
        for do in "put", "take":
            drivers = [self.cluster.connect(one, cluster=relay.address, authority="", token="") for one in self.drivers]
            sessions = [
                one.writer("a/in", client="a") if do == "put" else one.reader("a/out", client="a") for one in drivers
            ]
            relay.swallow()
            for session in sessions:
                session.send(do, value=as_json(1), timeoutMs=14_000)
            for driver in drivers:
                with self.subTest(driver.language, do=do):
                    self.assertEqual(driver.receive()["outcome"], "completed")

    @for_each_client
    def test_streams_that_keep_being_reset_are_named(self, driver: Driver) -> None:
        def proxy(requests: Iterator[wire.Request], context: grpc.ServicerContext) -> Iterator[wire.Response]:
            for response in _echo(requests, context):
                if response.completed and resets:
                    context.abort(grpc.StatusCode.INTERNAL, "body too large")
                yield response

        resets = True
        self.connect_to_stand_in(driver, proxy)
        writer = driver.writer("a/in", client="crane")
        reason = writer.put("a", timeoutMs=1000)["reason"]
        self.assertRegex(reason, r"stream to 127.0.0.1:\d+ was reset \d+ times in a row \(body too large\); a proxy")
        resets = False
        writer.call("close")

    @for_each_client
    def test_a_leader_that_cannot_be_reached_is_named(self, driver: Driver) -> None:
        with socket.socket() as deaf, socket.socket() as other:
            deaf.bind(("127.0.0.1", 0))
            other.bind(("127.0.0.1", 0))
            leader, follower = (f"127.0.0.1:{end.getsockname()[1]}" for end in (deaf, other))
            redirect = wire.Response(redirect=wire.Redirect(leader=leader, fallbacks=[follower]))
            port = self.start_stand_in(lambda *_: iter([redirect]))
            self.cluster.connect(driver, cluster=f"127.0.0.1:{port}", authority="", token="", connectTimeoutMs=2000)
            with self.rejects(f"UNREACHABLE: .*redirected to the port's leader at {leader}, which cannot be reached"):
                driver.writer("a/in", client="crane")
