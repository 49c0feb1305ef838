"""Reads a writer's kept outcomes on a stream of its own, which leaves the writer's window alone. Owned by the loop."""

import asyncio

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError
from tidelock._link import Link
from tidelock._session import Session
from tidelock._ticker import TICK_SECONDS, ticks
from tidelock._values import Completed, Refused


class KeptPuts:
    def __init__(self, session: Session) -> None:
        servers = session.servers
        self._session = session
        self._patience_ticks = ticks(servers.options.connect_timeout)
        self._link = Link(servers, wire.Open(port=session.port, client=session.options.client), self)
        self._request: wire.Request | None = None
        self._outcomes: dict[int, Completed | Refused] = {}
        self._unanswered = 0
        # The port counts this as a session of the name. If that is unused, it leaves once, and waits to be heard.
        self._ever_opened = self._leaving = False
        self._ended: asyncio.Future[TidelockError | None] = asyncio.Future()

    async def read(self) -> list[Completed | Refused]:
        try:
            for _ in range(self._patience_ticks + 1):
                self._session.require_open()
                self._link.tick(expects_answers=True)
                await asyncio.wait([self._ended], timeout=TICK_SECONDS)
                if self._ended.done():
                    if (error := self._ended.result()) is not None:
                        raise error
                    return [self._outcomes[seq] for seq in sorted(self._outcomes)]
            raise TidelockError(Code.UNREACHABLE, f"cannot read the kept outcomes: {self._link.trouble()}")
        finally:
            self._link.stop()

    def on_opened(self, opened: wire.Opened) -> None:
        self._outcomes.clear()
        self._unanswered = opened.next_seq - opened.done - 1
        self._leaving = not self._ever_opened and opened.next_seq == 1
        self._ever_opened = True
        recall = wire.Recall(first_seq=opened.done + 1, count=self._unanswered)
        self._request = wire.Request(recall=recall, leave=self._leaving, ping=self._leaving)
        self._link.wake()

    def settled_through(self) -> int:
        return 0

    def on_lost(self) -> None:
        """`read` ticks until the end anyway."""

    def next_request(self) -> wire.Request | None:
        request, self._request = self._request, None
        return request

    def on_response(self, response: wire.Response) -> None:
        for run in response.completed:
            for seq, step in enumerate(run.steps, run.first_seq):
                self._outcomes[seq] = Completed(seq, step, run.negotiated, None, self._session.window.partition)
            self._unanswered -= len(run.steps)
        # One that is rejected was released meanwhile.
        for answer in response.not_completed:
            if answer.HasField("refused"):
                self._outcomes[answer.seq] = Refused(answer.seq, answer.refused, self._session.window.partition)
            self._unanswered -= 1
        if self._unanswered == 0 and not (self._leaving and response.HasField("opened")):
            self.end(None)

    def end(self, error: TidelockError | None) -> None:
        self._link.stop()
        if not self._ended.done():
            self._ended.set_result(error)
