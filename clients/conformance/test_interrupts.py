"""Interrupts each call of the blocking Python client at every place where a signal handler could raise."""

import itertools
import sys
import threading
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from types import FrameType
from typing import TypeVar

import tidelock
from driver import PATIENCE_SECONDS
from suite import shared_cluster

_Result = TypeVar("_Result")
_ITEMS = 200


class Interrupt(BaseException):
    pass


def interrupted(place: int, call: Callable[[], _Result]) -> _Result | None:
    """Raises at the `place`-th start of a function or return of a built-in. Returns None if it came to that."""
    places, here = itertools.count(), sys._getframe()

    def watch(frame: FrameType, event: str, _: object) -> None:
        if event in ("call", "c_return") and frame is not here and next(places) == place:
            raise Interrupt

    sys.setprofile(watch)
    try:
        return call()
    except Interrupt:
        return None
    finally:
        sys.setprofile(None)


def at_every_place(call: Callable[[], _Result]) -> Iterator[_Result | None]:
    """Ends with the first call that has no such place."""
    for place in itertools.count():
        yield (result := interrupted(place, call))
        if result is not None:
            return


class Interrupts(unittest.TestCase):
    def setUp(self) -> None:
        settings = shared_cluster().environment
        self.source, self.sink = shared_cluster().new_queue()
        self.connection = tidelock.connect(
            settings["TIDELOCK_CLUSTER"], authority=settings["TIDELOCK_CA"], token=settings["TIDELOCK_TOKEN"]
        )
        self.addCleanup(self.connection.close)
        self.writer = self.connection.writer(self.source, "crane")

    def test_a_take_leaves_its_item_to_the_next(self) -> None:
        self._read_all(lambda reader: reader.take(PATIENCE_SECONDS))

    def test_so_does_an_iteration(self) -> None:
        self._read_all(tidelock.Reader.__next__)

    def test_an_acknowledgement_may_be_repeated(self) -> None:
        reader = self.connection.reader(self.sink, "customs", window=1)

        def acknowledge(seq: int) -> bool:
            reader.acknowledge(seq)
            return True

        for place in itertools.count():
            self.writer.put(place)
            taken = reader.take(PATIENCE_SECONDS)
            assert isinstance(taken, tidelock.Completed) and taken.item.parse() == place, taken
            if interrupted(place, partial(acknowledge, taken.seq)):
                return
            reader.acknowledge(taken.seq)

    def test_a_put_has_a_number_and_happens_or_has_none(self) -> None:
        writer, reader = self.writer, self.connection.reader(self.sink, "customs")
        puts: list[Callable[[int], object]] = [writer.put, writer.submit, lambda n: writer.submit([n, "x" * 20_000])]
        for put in puts:
            seq = writer.next_seq
            for result in at_every_place(lambda: put(seq)):
                if writer.next_seq > seq:
                    if result is None:
                        self.assertIsInstance(writer.repeat(seq, PATIENCE_SECONDS), tidelock.Completed)
                    taken = reader.take(PATIENCE_SECONDS)
                    assert isinstance(taken, tidelock.Completed), taken
                    self.assertRegex(taken.item.text(), rf"^\[?{seq}\b")
                    seq += 1
        self.assertIsInstance(reader.take(0), tidelock.Refused)

    def test_a_futures_callback_may_want_a_lock_that_the_caller_holds(self) -> None:
        give, _ = shared_cluster().new_meeting()
        writer, mutex, wanted = self.connection.writer(give), threading.Lock(), threading.Event()
        got: Future[bool] = Future()

        def on_outcome(_: object) -> None:
            wanted.set()
            got.set_result(mutex.acquire(timeout=PATIENCE_SECONDS))

        with mutex:
            writer.submit(1).future().add_done_callback(on_outcome)
            writer.cancel()
            self.assertTrue(wanted.wait(PATIENCE_SECONDS))
            writer.submit("x" * 20_000)
            self.assertEqual(writer.next_seq, 3)
        self.assertTrue(got.result())

    def _read_all(self, take: Callable[[tidelock.Reader], tidelock.Outcome]) -> None:
        for number in range(_ITEMS):
            self.writer.submit(number)
        reader = self.connection.reader(self.sink, "customs", window=16)
        places = itertools.count()
        for number in range(_ITEMS):
            if (taken := interrupted(next(places), lambda: take(reader))) is None:
                taken = take(reader)
            else:
                places = itertools.count()
            assert isinstance(taken, tidelock.Completed), taken
            self.assertEqual(taken.item.parse(), number)
            reader.acknowledge(taken.seq)
