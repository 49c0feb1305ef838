"""The threads of a blocking worker's handlers. The standard pool takes no work once the main thread has returned."""

import asyncio
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

from tidelock._lease import Job, Lease
from tidelock._ticker import TICK_SECONDS
from tidelock._values import Payload


class HandlerThreads:
    """Belongs to the network's loop. It has as many threads as handlers have ever run at once."""

    def __init__(self, handler: Callable[[Job], object]) -> None:
        self._handler = handler
        self._due: queue.SimpleQueue[tuple[Lease, Future[Payload]] | None] = queue.SimpleQueue()
        self._threads = self._running = 0

    async def attempt(self, lease: Lease) -> Payload:
        if self._running >= self._threads:
            await self._add_thread(lease)
        report: Future[Payload] = Future()
        report.set_running_or_notify_cancel()
        self._running += 1
        self._due.put((lease, report))
        try:
            return await asyncio.wrap_future(report)
        finally:
            self._running -= 1

    def stop(self) -> None:
        for _ in range(self._threads):
            self._due.put(None)

    async def _add_thread(self, lease: Lease) -> None:
        """If the process can start none, the job waits for one of those that there are, or else for up to a lease."""
        give_up_at = time.monotonic() + lease.seconds
        while True:
            try:
                threading.Thread(target=self._serve, name=f"tidelock-handler_{self._threads}", daemon=True).start()
                self._threads += 1
                return
            except (RuntimeError, MemoryError):
                if self._threads > 0:
                    return
                if time.monotonic() >= give_up_at:
                    raise
            await asyncio.sleep(TICK_SECONDS)

    def _serve(self) -> None:
        while attempt := self._due.get():
            lease, report = attempt
            try:
                report.set_result(self._handle(lease))
            except BaseException as error:
                report.set_exception(error)

    def _handle(self, lease: Lease) -> Payload:
        try:
            return lease.success(self._handler(lease.job))
        except BaseException as error:
            return lease.failure(error)
