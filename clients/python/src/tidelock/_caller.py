"""Matches replies with calls. All of it runs on one event loop."""

import asyncio
import json
import re
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING, cast

from tidelock._errors import Code, TidelockError, in_doubt
from tidelock._values import Completed, Outcome, Payload, Refused, to_payload

if TYPE_CHECKING:
    from tidelock.aio import Reader, Writer

Unawaited = Callable[[Completed], object]
_NO_REQUEST = 0
_STRING_OR_BRACKET = re.compile(rb'"[^"\\]*(?:\\.[^"\\]*)*"|[\[\]{}]')


class NoReplyError(Exception):
    """A call was refused, or its time is up.

    Unless `refused` is set, the request may yet be carried out, and a new call would be a second. A late reply has its
    `seq`.
    """

    def __init__(self, message: str, seq: int, refused: bool) -> None:
        super().__init__(message, seq, refused)
        self.seq = seq
        self.refused = refused

    def __str__(self) -> str:
        return str(self.args[0])


class Caller:
    """Puts requests to a port behind a `stamp`, and takes their replies from a `mailbox`, under one durable name.

    Each opening begins its numbers at a random one, so no other request of the name has had a call's `seq`.
    """

    def __init__(self, writer: "Writer", reader: "Reader", unawaited: Unawaited | None) -> None:
        self.client = writer.client
        self._writer = writer
        self._reader = reader
        self._unawaited = unawaited
        # By their requests' numbers. The network's thread may add one, when a put gets its number late.
        self._awaited: dict[int, asyncio.Future[Payload]] = {}
        self._failure: TidelockError | None = None
        self._taking = asyncio.create_task(self._take())

    async def call(self, value: object, timeout: float | None = None) -> Payload:
        """Returns the reply to this very call. Any number may be under way. Raises `NoReplyError` in its place."""
        if self._failure is not None:
            raise self._failure
        payload = to_payload(value)
        deadline = None if timeout is None else time.monotonic() + timeout
        reply: asyncio.Future[Payload] = asyncio.Future()
        number = _NO_REQUEST

        def await_reply(seq: int) -> None:
            nonlocal number
            number = seq
            self._awaited[seq] = reply

        try:
            put = await self._writer._put(payload, timeout, await_reply)
            if isinstance(put, Refused):
                raise self._no_reply(put, f"was refused: {put.reason}")
            if self._failure is not None and not reply.done():
                raise self._failure
            try:
                if deadline is None or reply.done():
                    return await reply
                return await asyncio.wait_for(reply, deadline - time.monotonic())
            except asyncio.TimeoutError:
                raise self._no_reply(put, "has no reply yet, and may still be carried out") from None
        finally:
            self._awaited.pop(number, None)
            if reply.done() and not reply.cancelled():
                reply.exception()  # If the put has failed too, only that error is raised.

    async def close(self) -> None:
        """Calls that still wait fail as CLOSED. Their replies stay in the mailbox, for the name's next caller."""
        try:
            await asyncio.gather(self._writer.close(), self._reader.close())
        finally:
            await asyncio.wait([self._taking])

    async def __aenter__(self) -> "Caller":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _take(self) -> None:
        try:
            async for taken in self._reader:
                self._hear(taken)
            self._failure = TidelockError(Code.CLOSED, "the caller was closed")
        except TidelockError as error:
            self._failure = in_doubt(error)
        for reply in list(self._awaited.values()):
            if not reply.done():
                reply.set_exception(self._failure)

    def _hear(self, taken: Completed) -> None:
        number = self._request_of(taken.item)
        if (reply := self._awaited.pop(number, None)) is not None and not reply.done():
            reply.set_result(taken.item)
            self._acknowledge(taken)
        else:
            self._pass_on(taken)

    def _pass_on(self, taken: Completed) -> None:
        try:
            if self._unawaited is not None:
                self._unawaited(taken)
        except Exception as error:
            # Unacknowledged, it comes again to the name's next caller.
            asyncio.get_running_loop().call_exception_handler({"message": "unawaited has raised", "exception": error})
        else:
            self._acknowledge(taken)

    def _acknowledge(self, taken: Completed) -> None:
        # A session that has ended says so to `_take`.
        with suppress(TidelockError):
            self._reader.acknowledge(taken)

    def _request_of(self, reply: Payload) -> int:
        with suppress(ValueError):
            if (stamp := _stamp_in(_top_of(reply.data))) is not None and (seq := cast(float, stamp["seq"])) % 1 == 0:
                return int(seq)
        return _NO_REQUEST

    def _no_reply(self, put: Outcome, what: str) -> NoReplyError:
        return NoReplyError(f"call {put.seq} at {self._writer.port} {what}", put.seq, isinstance(put, Refused))


def _top_of(text: bytes) -> object:
    """At least the two outer levels of a JSON text, however deep it is."""
    with suppress(RecursionError):
        return json.loads(text, parse_int=float)
    kept, start, depth = [], 0, 0
    for token in _STRING_OR_BRACKET.finditer(text):
        if token[0] in b"[{" and (depth := depth + 1) == 3:
            kept += [text[start:token.start()], b"null"]
        elif token[0] in b"]}" and (depth := depth - 1) == 2:
            start = token.end()
    return json.loads(b"".join([*kept, text[start:]]), parse_int=float)


def _stamp_in(reply: object) -> dict[str, object] | None:
    """Its `job`, as in what leaves a `jobs`, or else the reply itself, whichever has a `seq`."""
    for stamp in (reply.get("job"), reply) if isinstance(reply, dict) else ():
        if isinstance(stamp, dict) and isinstance(stamp.get("seq"), float):
            return stamp
    return None
