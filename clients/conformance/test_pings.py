"""A waiting client pings as seldom as its server asks."""

import itertools
import queue
import time
from collections.abc import Iterator

from driver import Driver
from suite import Case, for_each_client
from tidelock import _ports_pb2 as wire


class Pings(Case):
    @for_each_client
    def test_a_crowded_server_is_pinged_less_often(self, driver: Driver) -> None:
        pinged_at: queue.Queue[float] = queue.Queue()

        def serve(requests: Iterator[wire.Request], _: object) -> Iterator[wire.Response]:
            next(requests)
            yield wire.Response(opened=wire.Opened(next_seq=1))
            for _ping in itertools.islice((request for request in requests if request.ping), 2):
                pinged_at.put(time.monotonic())
                yield wire.Response(ping_after_ms=600)
            yield wire.Response(error=wire.Error(code=wire.Error.SUPERSEDED))

        self.connect_to_stand_in(driver, serve)
        driver.reader("queue/out").call("takes", count=1)
        first = pinged_at.get(timeout=10)
        self.assertGreater(pinged_at.get(timeout=10) - first, 0.5)
        driver.call("outcomes")
