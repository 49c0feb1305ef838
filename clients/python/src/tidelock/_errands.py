"""Keeps the blocking client's changes of state off the main thread.

A signal handler may raise there at the start of any function and after any call, and would leave a change half made.
So that thread only reads, and makes changes of a single step. It leaves every other change to a thread of
errands. The network thread would not do: a future's callback there may wait for a lock that the main thread holds.

A call that is interrupted is undone by an errand too. The call makes that errand beforehand, and catches the interrupt
in its own frame, where its first act is to append the errand to `due`. No second interrupt can come before that.
"""

import threading
from collections import deque
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from functools import partial
from queue import SimpleQueue
from typing import Any, Generic, TypeVar, cast

from tidelock._threads import LOCK, NETWORK, Pending

_Result = TypeVar("_Result")
_Entry = TypeVar("_Entry")


def _holds_lock() -> bool:
    """True in a signal handler that has interrupted the client, and so holds up the network."""
    return bool(cast(Any, LOCK)._is_owned())


def _on_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


class _Errands:
    def __init__(self) -> None:
        # They run in order, under the lock, before any later call's change. None may raise.
        self.due: deque[Callable[[], object]] = deque()
        self._bell: SimpleQueue[None] = SimpleQueue()
        self._started = self._woken = False

    def post(self, errand: Callable[[], object]) -> None:
        """Does not wait for the errand."""
        with LOCK:
            if _on_main_thread():
                self.wake()
                self.due.append(errand)
            else:
                self.run_due()
                errand()

    def ask(self, change: Callable[[], _Result]) -> _Result:
        """Returns or raises what the change does."""
        if not _on_main_thread() or _holds_lock():
            with LOCK:
                self.run_due()
                return change()
        result: Pending[_Result] = Pending()
        self.post(lambda: _settle(result, change))
        return result.result()

    def catch_up(self) -> None:
        """Returns once all errands so far have run."""
        with LOCK:
            if not self.due:
                return
        self.ask(lambda: None)

    def run(self, work: Coroutine[None, None, _Result]) -> _Result:
        """Waits for work on the network's loop, which goes on if the wait is interrupted."""
        NETWORK.refuse_to_block()
        result: Pending[_Result] = Pending()

        def pass_on(ended: Future[_Result]) -> None:
            _settle(result, ended.result)

        # A first call of the main thread may come as the process exits, when no thread can start any more.
        self.wake()
        self.post(lambda: NETWORK.start(work).add_done_callback(pass_on))
        return result.result()

    def close(self, closing: Coroutine[None, None, None]) -> None:
        """Like `run`. A signal handler that holds up the network cannot wait for it, so then the process does."""
        if _holds_lock():
            threading.Thread(target=self.run, args=[closing], name="tidelock-close", daemon=False).start()
        else:
            self.run(closing)

    def wake(self) -> None:
        with LOCK:
            if not self._started:
                threading.Thread(target=self._serve, name="tidelock-errands", daemon=True).start()
                self._started = True
            if not self._woken:
                self._bell.put(None)
                self._woken = True

    def run_due(self) -> None:
        """Needs the lock."""
        while self.due:
            self.due.popleft()()

    def _serve(self) -> None:
        while True:
            self._bell.get()
            with LOCK:
                self._woken = False
                self.run_due()


def _settle(result: Pending[_Result], work: Callable[[], _Result]) -> None:
    try:
        result.set_result(work())
    except Exception as error:
        result.set_exception(error)


ERRANDS = _Errands()


class Batch(Generic[_Entry]):
    """Lets a row of like changes share one errand, since an errand costs more than a put. Needs the lock."""

    def __init__(self, change: Callable[[list[_Entry]], None]) -> None:
        # How many entries wait, in all of its errands.
        self.waiting = 0
        self._change = change
        self._entries: list[_Entry] = []
        self.errand: Callable[[], None] | None = None

    def join(self, entry: _Entry) -> bool:
        """Adds the entry if the newest errand of all is this batch's, so that it passes no other."""
        due = ERRANDS.due
        if not due or due[-1] is not self.errand:
            return False
        self.waiting += 1
        self._entries.append(entry)
        return True

    def begin(self, entry: _Entry) -> None:
        """The errand is due before it has the entry, so an interrupt leaves the count true."""
        if not _on_main_thread():
            ERRANDS.run_due()
            self._change([entry])
            return
        while not self.join(entry):
            entries: list[_Entry] = []
            errand = partial(self._run, entries)
            self._entries, self.errand = entries, errand
            ERRANDS.post(errand)

    def _run(self, entries: list[_Entry]) -> None:
        self.waiting -= len(entries)
        self._change(entries)
        entries.clear()
