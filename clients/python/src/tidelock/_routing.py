"""Picks the partition of a put, by the hash that the manual gives."""

import json
import math
import re
import struct
import zlib

from tidelock import _ports_pb2 as wire
from tidelock._errors import Code, TidelockError
from tidelock._values import Payload

_STIR = 0x9E3779B1
_TICKET = re.compile(r"[0-9]+-[0-9a-f]{13}([0-9a-f]{3})(?:-[0-9]+)?")
_TICKET_BITS = 1023
_HALF_PAIR = re.compile("[\ud800-\udfff]")
_PARTITION = re.compile(r"[^/@]+@(0|[1-9][0-9]{0,3})/")
_DECODER = json.JSONDecoder(parse_int=float)


def key_hash(key: str | float) -> int:
    if isinstance(key, str):
        try:
            data = key.encode()
        except UnicodeEncodeError:
            data = _HALF_PAIR.sub("\ufffd", key).encode()
    else:
        try:
            data = struct.pack(">d", key + 0.0)  # The sum turns -0 into 0.
        except OverflowError:
            data = struct.pack(">d", math.inf if key > 0 else -math.inf)
    return zlib.crc32(data) * _STIR & 0xFFFF_FFFF


def index_in(port: str) -> int:
    """The partition that NAME@INDEX/PORT names. Any other port counts as its own partition 0."""
    named = _PARTITION.match(port)
    return int(named[1]) if named else 0


def port_in(port: str, index: int) -> str:
    return port.replace("/", f"@{index}/", 1)


class Routing:
    def __init__(self, port: str, partitioning: wire.Partitioning) -> None:
        self.count = partitioning.count
        self.by_writer = partitioning.by == wire.Partitioning.WRITER
        self._port = port
        self._by_ticket = partitioning.by == wire.Partitioning.TICKET
        field = "ticket" if self._by_ticket else partitioning.field
        self._names = [] if partitioning.by == wire.Partitioning.ITEM else field.split(".")

    def of_key(self, key: str | float) -> int:
        return key_hash(key) * self.count >> 32

    def of_put(self, value: object, payload: Payload) -> int:
        """`value` is what the payload was made of. Unless that is the payload itself, nothing need be parsed."""
        key = _parse(payload) if value is payload else value
        for name in self._names:
            key = key.get(name) if isinstance(key, dict) else None
        if self._by_ticket:
            if isinstance(key, str) and (parts := _TICKET.fullmatch(key)):
                return (int(parts[1], 16) & _TICKET_BITS) % self.count
            lack = 'needs a "ticket" that work gave'
        elif isinstance(key, (str, int, float)) and not isinstance(key, bool):
            return key_hash(key) * self.count >> 32
        elif self._names:
            lack = f'needs a string or a number at "{".".join(self._names)}"'
        else:
            lack = "must be a string or a number"
        raise TidelockError(Code.BAD_REQUEST, f"not sent to {self._port}: the item {lack}, which picks its partition")


def _parse(payload: Payload) -> object:
    try:
        return None if payload.opaque else _DECODER.decode(payload.text())
    except (ValueError, RecursionError):
        return None
