"""Has a named reader subscribe at all its partitions of a log before it takes at any. Guarded by the lock.

One that was down could otherwise let its items expire. Each partition then notes that the name has subscribed at all,
so its later readers wait for none.
"""

from collections.abc import Callable, Iterable

from tidelock import _ports_pb2 as wire


class Enrolment:
    def __init__(self, indexes: list[int]) -> None:
        self.indexes = indexes
        self.missing = set(indexes)
        self.begun = False
        # The sessions flush whenever it begins or ends.
        self.flushes: list[Callable[[], None]] = []

    def join(self, partition: int, opened: wire.Opened) -> "Member | None":
        """None unless the port is a log's."""
        if not opened.subscribes:
            return None
        self.learn(opened.subscribed_at)
        return Member(self, partition, set(opened.subscribed_at).issuperset(self.indexes))

    def begin(self) -> None:
        if not self.begun:
            self.begun = True
            self._flush()

    def learn(self, subscribed: Iterable[int]) -> None:
        if self.missing:
            self.missing.difference_update(subscribed)
            if not self.missing:
                self._flush()

    def _flush(self) -> None:
        for flush in self.flushes:
            flush()


class Member:
    """One session's part in it, on one stream."""

    def __init__(self, enrolment: Enrolment, partition: int, is_noted: bool) -> None:
        self._enrolment, self._partition = enrolment, partition
        self._asked = self._told = is_noted

    def may_take(self) -> bool:
        """Whether its takes may go out. The first to ask begins the enrolment."""
        self._enrolment.begin()
        return not self._enrolment.missing

    def is_awaited(self) -> bool:
        """Whether the others wait for its answer."""
        return self._enrolment.begun and self._partition in self._enrolment.missing

    def next(self) -> wire.Subscribe | None:
        """What it has yet to send, if anything."""
        if not self._enrolment.begun or self._told or (self._asked and self._enrolment.missing):
            return None
        self._asked, self._told = True, not self._enrolment.missing
        return wire.Subscribe(partitions=self._enrolment.indexes if self._told else [self._partition])

    def subscribed(self) -> None:
        self._enrolment.learn([self._partition])
