"""How far a session's operations are known to be saved, and who waits to hear that. Guarded by the session's lock."""

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError
from tidelock._window import News, Promise


class Receipts:
    def __init__(self, news: News) -> None:
        self.waiters: list[tuple[int, Promise]] = []
        self._news = news
        self._stream = wire.Opened()
        self._saved_through = 0

    def opened(self, opened: wire.Opened) -> None:
        """Only the new stream's own receipts count, since they follow its repeats."""
        self._stream = opened
        self._saved_through = 0

    def heard(self, response: wire.Response) -> None:
        for answer in response.not_completed:
            if answer.HasField("unknown"):
                self._saved_through = min(self._saved_through, answer.seq - 1)
        self._saved_through = max(self._saved_through, response.saved_through)

    def review(self, settled_through: int, newest_seq: int) -> None:
        """Ends the waits that are over. A put that was dropped or rejected may have given its seq back."""
        saves = self._stream.saves_requests
        if saves and not self._stream.HasField("saved_through"):
            self.fail(TidelockError(Code.BAD_REQUEST, "the port's server gives no receipts: upgrade it to 0.6.0"))
        through = max(self._saved_through, settled_through) if saves else newest_seq
        self._news += [(promise, saves, None) for seq, promise in self.waiters if min(seq, newest_seq) <= through]
        self.waiters = [(seq, promise) for seq, promise in self.waiters if min(seq, newest_seq) > through]

    def fail(self, error: TidelockError) -> None:
        self._news += [(promise, error, None) for _, promise in self.waiters]
        self.waiters = []
