"""Decides how long a session gathers operations while answers are due. Guarded by the session's lock.

A message costs both ends far more than the operations in it. A writer gathers for longer if its server advises it, but
for no more than half of its own wait.
"""

_LEAST_GAP_SECONDS = 0.002


class Pacer:
    def __init__(self) -> None:
        self._sent_at = 0.0
        self._gap_seconds = _LEAST_GAP_SECONDS
        # The seq and sending time of one operation, whose answer measures the wait.
        self._timed: tuple[int, float] | None = None

    def sent(self, last_seq: int, now: float) -> None:
        self._sent_at = now
        self._timed = self._timed or (last_seq, now)

    def completed(self, last_seq: int, advised_millis: int, now: float) -> None:
        if self._timed is not None and last_seq >= self._timed[0]:
            self._gap_seconds = max(_LEAST_GAP_SECONDS, min(advised_millis / 1000, (now - self._timed[1]) / 2))
            self._timed = None

    def wait_seconds(self, now: float) -> float:
        return self._sent_at + self._gap_seconds - now
