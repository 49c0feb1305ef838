"""Decides when a link asks a server to relay its stream, and when it goes back to the leader. Owned by the loop.

It asks once a leader that a redirect named has failed to answer, or if the last stream was not direct. So an ordinary
failover relays nothing.
"""

import time

from tidelock import _ports_pb2 as wire
from tidelock._servers import Servers

_ANY_LEADER = "*"
# The first dials of the leader are this close, so that one which this client could reach never seems hidden.
_RETRY_SECONDS = 1
# The most between two dials of the leader.
_REDIAL_SECONDS = 30


class Detour:
    def __init__(self, servers: Servers) -> None:
        self._servers = servers
        # The leader of the latest stream, if that was relayed.
        self.relayed_to = ""
        # The latest address that answered.
        self._gateway = ""
        # The leader that a redirect of this search has named.
        self._named = ""
        self._unreachable = ""
        # Whether the latest stream opened at another address than its leader's own.
        self._indirect = False
        self._opened_at = self._return_at = 0.0

    def unreachable_leader(self, address: str) -> str:
        """For an opening there. Behind a load balancer, a search that first tried the leader would take seconds."""
        return _ANY_LEADER if self._indirect and address in self.gateways() else self._unreachable

    def is_needed(self) -> bool:
        """Whether a search should ask the gateway too, since the copies' own addresses may lead nowhere."""
        return self._indirect or bool(self._unreachable)

    def is_only_way(self, copies: list[str]) -> bool:
        """Whether no copy is in reach but by the gateway, so that only a new connection there can lead to another."""
        return self._indirect and not any(copy != self._gateway and self._servers.is_connected(copy) for copy in copies)

    def gateways(self) -> list[str]:
        """One that has failed is still asked, beside another, since a load balancer outlives the server behind it."""
        others = [given for given in self._servers.options.addresses if not self._servers.is_troubled(given)]
        return [self._gateway, *others[:1]] if self._servers.is_troubled(self._gateway) else [self._gateway]

    def redirected(self, address: str, leader: str) -> bool:
        """Returns whether that leader is not worth waiting for."""
        self._gateway, self._named = address, leader
        if self._unreachable != leader:
            self._unreachable = ""
        unproven = self._indirect and not self._servers.is_connected(leader)
        return unproven or leader in self._servers.relayed_to or not self._servers.may_dial(leader)

    def missed(self, address: str) -> bool:
        """That address does not answer. Returns whether that is a new reason to ask for a relay."""
        if address != self._named or address == self._unreachable:
            return False
        self._unreachable = address
        return True

    def search_ended(self) -> None:
        self._named = self._unreachable = ""

    def opened(self, address: str, opened: wire.Opened) -> None:
        self._gateway = address
        self._indirect = opened.leader not in ("", address)
        self.relayed_to = opened.leader if opened.relayed else ""
        if opened.relayed:
            self._opened_at = time.monotonic()
            due = self._servers.relayed_to.get(opened.leader, 0)
            self._servers.relayed_to[opened.leader] = min(due, self._opened_at + _RETRY_SECONDS)
        else:
            self._servers.relayed_to.pop(address, None)

    def try_return(self) -> bool:
        """For each response. It keeps dialling a relayed stream's leader, and returns whether to ask that one now."""
        if not self.relayed_to:
            return False
        now = time.monotonic()
        if self._servers.is_connected(self.relayed_to) and now >= self._return_at:
            self._return_at = now + _RETRY_SECONDS
            return True
        if now >= self._servers.relayed_to.get(self.relayed_to, 0):
            gap = min(max(now - self._opened_at, _RETRY_SECONDS), _REDIAL_SECONDS)
            self._servers.relayed_to[self.relayed_to] = now + gap
            self._servers.connect_ahead(self.relayed_to)
        return False
