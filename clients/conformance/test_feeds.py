"""Followers feed a heavy reader, and fail."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from driver import PATIENCE_SECONDS, Driver, as_json
from suite import Case, field, for_each_client

_ITEM_BYTES = 128 << 10
_ITEMS_A_ROUND = 8


class Feeds(Case):
    @for_each_client
    def test_a_killed_feeder(self, driver: Driver) -> None:
        self._read_through(driver, self.cluster.killed)

    @for_each_client
    def test_a_paused_feeder(self, driver: Driver) -> None:
        self._read_through(driver, self.cluster.paused)

    def _read_through(self, driver: Driver, fault: Callable[[str], AbstractContextManager[None]]) -> None:
        leader = self.cluster.leader()
        source, sink = self.cluster.new_queue()
        self._writer, self._reader = driver.writer(source), driver.reader(sink)
        self._count = 0
        with fault(self._await_feeder(leader)):
            self._pass_items(5)
        self._await_feeder(self.cluster.leader())
        self._reader.call("save")
        self._reader.call("close")

    def _await_feeder(self, leader: str) -> str:
        """Waits until items pass that the leader does not send, and names the server that does."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            before = self._sent_bytes()
            self._pass_items(3)
            senders = [server for server, sent in self._sent_bytes().items() if sent - before[server] >= _ITEM_BYTES]
            if leader not in senders:
                return senders[0]
        self.fail("the leader still sends the items")

    def _pass_items(self, rounds: int) -> None:
        for _ in range(rounds):
            items = [as_json(f"{self._count + index} {'x' * _ITEM_BYTES}") for index in range(_ITEMS_A_ROUND)]
            self._count += len(items)
            self._writer.put_all(items)
            taken = self._reader.call("consume", count=len(items))
            self.assertTrue(field("value", taken) == items, "items were lost, doubled or reordered")

    def _sent_bytes(self) -> dict[str, float]:
        return {server: self.cluster.metric(server, "stream_sent_bytes_total") for server in self.cluster.ports}
