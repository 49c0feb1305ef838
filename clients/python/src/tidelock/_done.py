"""How far a session's `done` has been sent and saved. Guarded by the session's lock."""

from collections.abc import Callable

from tidelock import _ports_pb2 as wire
from tidelock._window import Promise

# Beyond these, done goes at once, to keep well within what the cluster keeps for a client.
_URGENT_OPERATIONS = 8_192
_URGENT_BYTES = 4 << 20


class Done:
    def __init__(self, released: Callable[[], int]) -> None:
        """`released` gives the highest seq whose outcome nobody needs any more, or 0."""
        self.waiters: list[tuple[int, Promise]] = []
        self.bytes_taken = 0
        self.released = released
        self._sent = self._saved = 0

    def is_unsent(self) -> bool:
        return self.released() > self._sent

    def is_urgent(self) -> bool:
        unsent = self.released() - self._sent
        return unsent >= _URGENT_OPERATIONS or (unsent > 0 and self.bytes_taken >= _URGENT_BYTES)

    def is_saved(self) -> bool:
        return self.released() <= self._saved

    def send_again(self) -> None:
        self._sent = 0

    def add_to(self, request: wire.Request, confirm: bool) -> None:
        if self.is_unsent():
            request.done = self._sent = self.released()
            # A ping makes the cluster say when it has saved it.
            request.ping = confirm or bool(self.waiters)
            self.bytes_taken = 0

    def saved(self, seq: int) -> list[Promise]:
        """Returns those who waited for this."""
        self._saved = max(self._saved, seq)
        served = [promise for awaited, promise in self.waiters if awaited <= seq]
        # They are in the order of seq.
        del self.waiters[:len(served)]
        return served
