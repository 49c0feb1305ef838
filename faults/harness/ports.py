"""Loopback ports that stay a script's own, also while its servers are stopped."""

import socket
from contextlib import ExitStack, suppress
from random import randrange

_held = ExitStack()


def reserve_ports(count: int, holder: ExitStack = _held) -> int:
    """The first of a row of free ports, which no other script gets until `holder` closes or this one ends.

    As in the server's `FreeAddresses`, a port is reserved by holding the UDP port of its number. They lie above those
    of `up --port 0`, and below those of outgoing connections.
    """
    while True:
        first = randrange(20_000, 32_768 - count)
        with suppress(OSError), ExitStack() as row:
            for port in range(first, first + count):
                row.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
            holder.push(row.pop_all())
            return first
