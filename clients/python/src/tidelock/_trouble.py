"""Why a link gets no answers, in words for an error. Owned by the loop.

A search has many failures, and the latest is seldom the cause. Three outrank it: streams that keep being reset, a
server without room, and a leader that others name but that cannot be reached. A call without a timeout never fails, so
those are also logged.
"""

import logging
import math
import time

from tidelock import _ports_pb2 as wire

_RESETS_IN_A_ROW = 3
_ROW_ENDS_SECONDS = 60
# A process may have thousands of sessions with one trouble.
_WARN_EVERY_SECONDS = 10


class Trouble:
    _process_warned_at = -math.inf

    def __init__(self, port: str) -> None:
        self._port = port
        self._latest = "no server has answered"
        self._leader = self._leader_cause = ""
        self._full = self._full_cause = ""
        self._reset_address = self._reset_cause = ""
        self._resets = 0
        self._reset_at = -math.inf
        self._warned = False

    def words(self) -> str:
        """While no stream is open."""
        if self._full and self._leader in ("", self._full):
            return f"{self._full} has no room for the session: {self._full_cause}"
        if not self._leader or self._keeps_being_reset():
            return self.words_or(self._latest)
        return (
            f"redirected to the port's leader at {self._leader}, which cannot be reached ({self._leader_cause});"
            " no other server has relayed the stream"
        )

    def words_or(self, otherwise: str) -> str:
        if not self._keeps_being_reset():
            return otherwise
        return (
            f"the stream to {self._reset_address} was reset {self._resets} times in a row ({self._reset_cause});"
            " a proxy on the way may limit a request's size or duration"
        )

    def redirected(self, address: str, redirect: wire.Redirect) -> None:
        if redirect.leader != self._leader:
            self._leader, self._leader_cause = redirect.leader, "no answer"
        if not redirect.leader and not redirect.fallbacks:
            self._latest = f"{address} cannot serve the port now; `status` may say why"
        elif not redirect.leader:
            self._latest = "the port's shard has no leader"

    def rejected(self, address: str, cause: str, *, for_room: bool) -> None:
        self._full, self._full_cause = address if for_room else "", cause
        self._latest = f"{address}: {cause}"
        if address == self._leader:
            self._leader = ""

    def broke(self, address: str, cause: str) -> None:
        if address == self._full:
            self._full = ""
        self._latest = f"{address}: {cause}"
        if address == self._leader:
            self._leader_cause = cause

    def reset(self, address: str, cause: str) -> None:
        """An open stream has ended without a last word from its server."""
        self._resets = self._resets + 1 if address == self._reset_address and self._is_reset_recent() else 1
        self._reset_address, self._reset_cause, self._reset_at = address, cause, time.monotonic()
        if self._keeps_being_reset():
            self._warn()

    def search_is_long(self) -> None:
        if self._leader or self._full:
            self._warn()

    def search_ended(self) -> None:
        self._leader = self._full = ""

    def operation_answered(self) -> None:
        self._resets = 0
        self._warned = False

    def _keeps_being_reset(self) -> bool:
        return self._resets >= _RESETS_IN_A_ROW and self._is_reset_recent()

    def _is_reset_recent(self) -> bool:
        return time.monotonic() - self._reset_at < _ROW_ENDS_SECONDS

    def _warn(self) -> None:
        if not self._warned and time.monotonic() - Trouble._process_warned_at >= _WARN_EVERY_SECONDS:
            self._warned = True
            Trouble._process_warned_at = time.monotonic()
            logging.getLogger("tidelock").warning("Still trying at %s: %s", self._port, self.words())
