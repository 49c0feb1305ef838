"""Moves and ends the subscribers of logs, in each partition. It runs on the network's loop."""

import asyncio
from dataclasses import dataclass
from datetime import datetime, timezone

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError
from tidelock._options import MAX_WINDOW, SessionOptions
from tidelock._partitions import Partitions
from tidelock._ports import Connection
from tidelock._session import Session

Target = str | int | datetime


@dataclass(frozen=True, slots=True)
class Position:
    """Where a seek has put a subscriber in one partition."""

    partition: int
    offset: int
    next_seq: int


async def seek(connection: Connection, port: str, client: str, to: Target, where: str) -> list[Position]:
    if isinstance(to, datetime):
        to = to.astimezone(timezone.utc).isoformat()
    options = SessionOptions(client, None, MAX_WINDOW, False)
    options.seek = wire.Seek(to=str(to), where=where, acknowledge=True)
    try:
        partitions = await connection.open(port, options, puts=False)
        results = await asyncio.gather(*(_position(partitions, index) for index in partitions.sessions))
    finally:
        await connection.give_up(options)
    moved = [each for each in results if isinstance(each, Position)]
    failures = [each for each in results if isinstance(each, TidelockError)]
    if not failures:
        return moved
    if not moved and (len(results) == 1 or all(each.code is not Code.UNREACHABLE for each in failures)):
        raise failures[0]
    # The server has tried the seek at all partitions, so only a fault or a race gets here.
    raise TidelockError(
        Code.UNREACHABLE,
        f"the seek is half done: the partitions {[each.partition for each in moved]} of {port} have moved,"
        f" and the others may not have. Seek again. The cause: {failures[0]}",
    )


async def _position(partitions: Partitions, index: int) -> Position | TidelockError:
    try:
        session = (await partitions.one(index)).only()
    except TidelockError as error:
        return error
    if not session.at_open.HasField("offset"):
        return TidelockError(Code.BAD_REQUEST, "a seek needs servers of release 0.6.0")
    return Position(session.window.partition, session.at_open.offset, session.at_open.next_seq)


async def forget(connection: Connection, port: str, client: str) -> bool:
    options = SessionOptions(client, None, MAX_WINDOW, False)
    options.forget_on_close = True
    try:
        sessions = await _open_each(connection, port, options)
    finally:
        await connection.give_up(options)
    if not all(each.failure is not None and each.failure.code is Code.FORGOTTEN for each in sessions):
        raise TidelockError(Code.UNREACHABLE, f"{client} may not have been erased from {port}")
    found = [each.at_open for each in sessions]
    return any(each.next_seq > 1 or (each.subscribes and not each.is_stranger) for each in found)


async def _open_each(connection: Connection, port: str, options: SessionOptions) -> list[Session]:
    partitions = await connection.open(port, options, puts=False)
    return [(await partitions.one(index)).only() for index in partitions.sessions]
