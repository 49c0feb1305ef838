"""Takes that a library has started ahead, and that the cluster refuses."""

from collections.abc import Iterator

import grpc
from driver import Driver
from suite import Case, field, for_each_client
from tidelock import _ports_pb2 as wire


def _refusing(requests: Iterator[wire.Request], _: grpc.ServicerContext) -> Iterator[wire.Response]:
    """Refuses the first take."""
    for request in requests:
        yield wire.Response(
            opened=wire.Opened(next_seq=1) if request.HasField("open") else None,
            not_completed=[wire.NotCompleted(seq=1, refused="too hard") for run in request.takes if run.first_seq == 1],
            done_saved=request.done,
        )


class Refusals(Case):
    @for_each_client
    def test_a_subscriber_hears_why_its_take_was_refused(self, driver: Driver) -> None:
        self.connect_to_stand_in(driver, _refusing)
        reader = driver.reader("a/out", client="a", window=1)
        if driver.language == "java":
            self.assertEqual(field("reason", reader.call("consume", count=1)), ["too hard"])
        else:
            with self.rejects("TOO_MANY.*too hard"):
                reader.call("consume", count=1)
