"""The daemon thread that runs the loop for all connections, and how other threads and loops wait for it.

gRPC never runs on a caller's loop. That loop may end, or cancel every task, while calls are open; and once nobody reads
gRPC's completions its thread blocks, and with it whoever next collects garbage.
"""

import asyncio
import threading
from collections.abc import Coroutine
from concurrent import futures
from concurrent.futures import Future
from typing import Any, Generic, TypeVar

import grpc

_Result = TypeVar("_Result")

_UNSETTLED = object()

# Guards all that the network thread shares with others. With a single lock, a signal handler can tell whether the code
# that it interrupted holds any.
LOCK = threading.RLock()


class _Network:
    def __init__(self) -> None:
        self._loop: asyncio.AbstractEventLoop | None = None
        self._thread: threading.Thread | None = None

    async def call(self, work: Coroutine[None, None, _Result]) -> _Result:
        """Waits on the caller's loop. Cancelling the caller cancels the work."""
        return await asyncio.wrap_future(self.start(work))

    async def finish(self, work: Coroutine[None, None, None]) -> None:
        """Like `call`, but the work goes on if the caller is cancelled."""
        started = self.start(work)

        async def watch() -> None:
            await asyncio.shield(asyncio.wrap_future(started))

        await self.call(watch())

    def start(self, work: Coroutine[None, None, _Result]) -> Future[_Result]:
        with LOCK:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                # gRPC stays up from now on. Otherwise the finalizer of its last object would wait for its thread.
                self._loop.call_soon(grpc.aio.init_grpc_aio)
                self._thread = threading.Thread(target=self._loop.run_forever, name="tidelock", daemon=True)
                self._thread.start()
        return asyncio.run_coroutine_threadsafe(work, self._loop)

    def refuse_to_block(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("a future's callback runs on the network thread, and must not wait for the cluster")


NETWORK = _Network()


class Pending(Generic[_Result]):
    """The result of an operation that has been started.

    A standard future costs more than all the rest of a put, so one is made only for a caller who asks.
    """

    __slots__ = ("_word", "_future", "_gates")

    def __init__(self) -> None:
        self._word: Any = _UNSETTLED
        self._future: Future[_Result] | None = None
        # One for each waiter, locked until there is a result. So no waiter holds up the network or another waiter.
        self._gates: tuple[threading.Lock, ...] = ()

    def done(self) -> bool:
        return self._word is not _UNSETTLED

    def result(self, timeout: float | None = None) -> _Result:
        """Waits for the result. This timeout only ends the wait, with a future's `TimeoutError`."""
        if self._word is _UNSETTLED:
            self._wait(timeout)
        if isinstance(self._word, BaseException):
            raise self._word
        result: _Result = self._word
        return result

    def future(self) -> Future[_Result]:
        """The same as a standard future, which cannot be cancelled. Its callbacks run on the network thread."""
        with LOCK:
            if self._future is None:
                future: Future[_Result] = Future()
                future.set_running_or_notify_cancel()
                if self._word is not _UNSETTLED:
                    self._pass_on(future)
                self._future = future
            return self._future

    def set_result(self, word: object, /) -> None:
        """For the client's own use."""
        with LOCK:
            self._word = word
            future, gates = self._future, self._gates
        for gate in gates:
            gate.release()
        if future is not None:
            self._pass_on(future)

    def set_if_unwatched(self, word: object) -> bool:
        """For the client's own use, under the lock. It does nothing if it would have to wake or call anyone."""
        if self._gates or self._future is not None or self._word is not _UNSETTLED:
            return False
        self._word = word
        return True

    set_exception = set_result

    def _wait(self, timeout: float | None) -> None:
        NETWORK.refuse_to_block()
        with LOCK:
            if self._word is not _UNSETTLED:
                return
            gate = threading.Lock()
            gate.acquire()
            self._gates += (gate,)
        if not gate.acquire(timeout=-1 if timeout is None else max(0, timeout)):
            with LOCK:
                self._gates = tuple(other for other in self._gates if other is not gate)
            raise futures.TimeoutError

    def _pass_on(self, future: Future[_Result]) -> None:
        if isinstance(self._word, BaseException):
            future.set_exception(self._word)
        else:
            future.set_result(self._word)
