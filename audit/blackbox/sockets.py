"""Asks Linux whether the process at the other end of a loopback connection has read what it was sent."""

import socket
import struct
from functools import cache

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_HEADER = struct.Struct("=IHHII")
_ANY_COOKIE = b"\xff" * 8
_RECEIVE_QUEUE_AT = _HEADER.size + 56


@cache
def _kernel() -> socket.socket:
    return socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG)


def unread_bytes(own: tuple[str, int], other: tuple[str, int]) -> int | None:
    """What waits in the other end's socket, accepted or not. None if the system cannot tell."""
    try:
        identity = struct.pack("!HH16s16sI", other[1], own[1], socket.inet_aton(other[0]), socket.inet_aton(own[0]), 0)
        request = struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + identity + _ANY_COOKIE
        _kernel().send(_HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        reply = _kernel().recv(4096)
    except (OSError, AttributeError):
        return None
    # With no such connection, the kernel answers with an error or describes the listener.
    if _HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY or reply[_HEADER.size + 4:][:4] != identity[:4]:
        return None
    return int(struct.unpack_from("=I", reply, _RECEIVE_QUEUE_AT)[0])
