"""Clients that cannot reach their leaders, and are served through another server."""

from collections.abc import Iterator

from cluster import Cluster, wait_until
from driver import Driver, as_json
from suite import Case, field, for_each_client
from tidelock import _ports_pb2 as wire


def _serve(requests: Iterator[wire.Request], opened: wire.Opened, step: int) -> Iterator[wire.Response]:
    for request in requests:
        puts = [wire.Completed(first_seq=run.first_seq, steps=[step]) for run in request.puts]
        first = opened if request.HasField("open") else None
        yield wire.Response(opened=first, completed=puts, done_saved=request.done)


class Relays(Case):
    def test_one_forwarded_port_is_enough(self) -> None:
        values = [*map(as_json, range(1_000)), *(as_json(letter * (1 << 20)) for letter in "abc")]
        with Cluster(3, tls=True, advertised_host="127.0.0.2") as hidden:
            hidden.deploy_lanes(len(self.drivers))
            leader = hidden.leader()
            gateway = max(hidden.ports.keys() - {leader})
            token = hidden.token("--client=crane", "--client=customs", "--put=*", "--take=*")
            lanes = []
            for driver in self.drivers:
                source, sink = hidden.new_queue()
                hidden.connect(driver, cluster=hidden.address(gateway), token=token)
                with self.rejects("FORBIDDEN"):
                    driver.writer(source, client="stranger")
                replaced = driver.writer(source, client="crane")
                writer, reader = driver.writer(source, client="crane"), driver.reader(sink, client="customs", window=32)
                with self.rejects("SUPERSEDED"):
                    replaced.put("late")
                writer.call("submit", values=values)
                lanes.append((writer, reader, reader.call("consume", count=100)))
            self.assertGreaterEqual(hidden.metric(gateway, "relays_total"), 3 * len(self.drivers))
            for _, reader, taken in lanes:
                reader.send("consume", count=len(values) - len(taken))
            with hidden.killed(leader):
                for writer, reader, taken in lanes:
                    with self.subTest(writer.driver.language):
                        taken += reader.driver.receive()
                        self.assertTrue(field("value", taken) == values, "items were lost, doubled or reordered")
                        self.assertEqual(field("outcome", writer.driver.call("outcomes")), ["completed"] * len(values))
                        writer.call("close")
                        reader.call("close")

    @for_each_client
    def test_a_relayed_client_goes_to_the_leader_once_it_reaches_it(self, driver: Driver) -> None:
        direct = wire.Opened(is_put_port=True, next_seq=1)
        leader = f"127.0.0.1:{self.start_stand_in(lambda requests, _: _serve(requests, direct, step=2))}"
        relayed = wire.Opened(is_put_port=True, next_seq=1, leader=leader, relayed=True)
        self.connect_to_stand_in(driver, lambda requests, _: _serve(requests, relayed, step=1))
        writer = driver.writer("a/in", client="crane")
        wait_until("the leader itself answers", lambda: writer.put("a")["step"] == "2")
        writer.call("close")
