"""Moves and ends the subscribers of logs, in each partition. It runs on the network's loop."""

from dataclasses import dataclass
from datetime import datetime, timezone

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError
from tidelock._options import MAX_WINDOW, SessionOptions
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
        sessions = await _open_each(connection, port, options)
        if not all(each.at_open.HasField("offset") for each in sessions):
            raise TidelockError(Code.BAD_REQUEST, "a seek needs servers of release 0.6.0")
        return [Position(each.window.partition, each.at_open.offset, each.at_open.next_seq) for each in sessions]
    finally:
        await connection.give_up(options)


async def forget(connection: Connection, port: str, client: str) -> None:
    options = SessionOptions(client, None, MAX_WINDOW, False)
    options.forget_on_close = True
    try:
        sessions = await _open_each(connection, port, options)
    finally:
        await connection.give_up(options)
    if not all(each.failure is not None and each.failure.code is Code.FORGOTTEN for each in sessions):
        raise TidelockError(Code.UNREACHABLE, f"{client} may not have been erased from {port}")


async def _open_each(connection: Connection, port: str, options: SessionOptions) -> list[Session]:
    partitions = await connection.open(port, options, puts=False)
    return [(await partitions.one(index)).only() for index in partitions.sessions]
