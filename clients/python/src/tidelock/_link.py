"""Keeps one stream open to whichever server leads a port. Owned by the loop.

A quiet stream is pinged. If it stays quiet it is not given up: the link opens streams to the other copies beside it,
which hold them through the election, and moves only when one of them opens as the leader. A busy link keeps connections
to those copies ready. Time is counted in ticks of the loop, so a client that was itself held up blames no server.

A ping or its answer may wait behind a large value, of any stream. So a stream is given up only when nothing at all
arrives on its connection. Its leader can say sooner, on another stream, that it hears nothing either.

At a crowded server, the link of an idle session rests: it has no stream until it is needed.

If the leader cannot be reached, another server relays the stream: see `Detour`.
"""

import secrets
from collections.abc import Sequence
from typing import Protocol

from tidelock import _ports_pb2 as wire
from tidelock._detour import Detour
from tidelock._errors import Code, TidelockError, from_wire
from tidelock._feed import Feed, Reader
from tidelock._servers import Servers
from tidelock._stream import PING_TICKS, Stream
from tidelock._ticker import ticks
from tidelock._trouble import Trouble

_PROTOCOL = 1
_BRIEF_TICKS = ticks(0.05)
_SUSPECT_TICKS = ticks(0.4)
# A machine that lost power closed nothing. Once it is back, it resets the connection only if sent something.
_PING_AGAIN_TICKS = ticks(1)
_ABANDON_TICKS = ticks(10)
# An old connection may be in TCP's back-off, or have a long queue, so it has only this long to greet a new stream.
_GREETING_TICKS = ticks(1)
# A server holds an opening for up to a second. After that its answer may be waiting behind items.
_QUEUED_OPENING_TICKS = ticks(2)
# How often a silent stream is pinged, and its leader asked whether it still hears that.
_ASK_AGAIN_TICKS = ticks(0.5)
_EAGER_SEARCH_TICKS = ticks(2)
_LONG_SEARCH_TICKS = ticks(10)
# A link with this many outcomes in that time is busy.
_STANDBY_TICKS = ticks(2)
_BUSY_OUTCOMES = 200
# A port that was open may be missing for a moment while its connector is redeployed, and a new token be late.
_REJECTED_TICKS = ticks(5)


class Listener(Reader, Protocol):
    """The session above the link."""

    def on_opened(self, opened: wire.Opened) -> None:
        """A new stream is open, and knows nothing of what was sent on earlier ones."""

    def on_lost(self) -> None:
        """The open stream has gone, and the link needs ticks to find another."""

    def next_request(self) -> wire.Request | None:
        """The stream can carry another message."""

    def end(self, error: TidelockError) -> None:
        """The link cannot go on."""


def _needs_new_connection(stream: Stream, is_open: bool) -> bool:
    if stream.unproven:
        return stream.quiet_ticks >= _GREETING_TICKS
    if not is_open and stream.may_be_behind_transfer():
        return stream.quiet_ticks >= _QUEUED_OPENING_TICKS
    return stream.still_ticks >= _ABANDON_TICKS and not stream.channel.brings_items


def _is_unanswered(stream: Stream, is_open: bool) -> bool:
    return stream.still_ticks >= _GREETING_TICKS and (is_open or not stream.connected)


def _new_id() -> int:
    return 2 + secrets.randbits(62)


class Link:
    def __init__(self, servers: Servers, opening: wire.Open, listener: Listener) -> None:
        self._servers = servers
        self._opening = opening
        self._opening.protocol = _PROTOCOL
        self._opening.reconnects = True
        self._opening.session = _new_id()
        if opening.resume:
            self._opening.generation = _new_id()
        self._listener = listener
        self._streams: list[Stream] = []
        self._current: Stream | None = None
        self._feed: Feed | None = None
        # Servers that were asked in this round of the search. Redirects that run in a circle stop at them.
        self._asked: set[str] = set()
        self._copies: list[str] = []
        self._standby_in_ticks = _STANDBY_TICKS
        self._outcomes = 0
        self._ever_opened = False
        # Since the last answer. Each began a large put again and may only have stalled, so the next gets longer.
        self._ways_left = 0
        self._stopped = False
        # Where its stream was, while it rests.
        self._home = ""
        # A client that is sent away may then be awaited, so it must not miss the redirect.
        self._may_be_awaited = False
        self._search_ticks = 0
        self._rounds = 0
        self._rejected_since: int | None = None
        # Only this server can take its rejection back. The others redirect to it all along.
        self._rejected_by = ""
        self._trouble = Trouble(opening.port)
        self._detour = Detour(servers)

    def wake(self) -> None:
        """Has the stream ask for requests as soon as it can carry them."""
        if self._current is not None:
            self._current.wake.set()

    def may_rest(self) -> bool:
        stream = self._current
        return stream is not None and stream.is_crowded() and self._feed is None and not self._may_be_awaited

    def rest(self) -> None:
        self._home = self._current.address if self._current else ""
        self._drop_all_but(None)
        self._opening.lost_leader = ""

    def rouse(self) -> None:
        home, self._home = self._home, ""
        if home:
            # The other copies are asked a round later, unless that server has been failing.
            self._search_ticks = 1
            if not self._ask(home) or self._servers.is_troubled(home):
                self.ask_next()

    def leave(self) -> None:
        """The end of any later stream withdraws its requests, unless an earlier one has made them stay."""
        self._opening.reconnects = self._opening.stay = self._opening.await_after_close = False

    def withdraw(self) -> None:
        """Ends all that was sent so far, even what is still on its way."""
        self._opening.withdraw = True
        self._drop_all_but(None)
        self._opening.lost_leader = ""
        self._asked.clear()
        self.ask_next()

    def trouble(self) -> str:
        """Why an answer may be missing."""
        stream = self._current
        if stream is None:
            return self._trouble.words()
        silent = min(stream.quiet_ticks, stream.still_ticks) >= _SUSPECT_TICKS
        return self._trouble.words_or(f"{stream.address} {'is silent' if silent else 'has not settled it'}")

    def settled(self, seq: int) -> None:
        """Each later stream has the port check that it still has that outcome."""
        self._opening.settled_through = max(self._opening.settled_through, seq)

    def is_answering(self) -> bool:
        """Whether a leader has its stream, and has been heard of late."""
        return self._current is not None and self._current.quiet_ticks < _SUSPECT_TICKS

    def is_calm(self) -> bool:
        """Whether ticks that expect no answers would do nothing."""
        if self._feed is not None and self._feed.has_news():
            return False
        return bool(self._home) or (self._current is not None and self._current.quiet_ticks < PING_TICKS)

    def tick(self, expects_answers: bool) -> None:
        self.rouse()
        if self._feed is not None:
            self._feed.tick()
        stream = self._current
        if stream is not None:
            if expects_answers or stream.quiet_ticks >= PING_TICKS:
                self._stayed_quiet(stream)
            if stream.quiet_ticks < _SUSPECT_TICKS:
                self._stand_by_if_busy(stream)
                return
            self._opening.lost_leader = self._opening.lost_leader or stream.address
            if stream.still_ticks % _ASK_AGAIN_TICKS == 0:
                stream.ping()
                stream.aliases.clear()
            if self._is_stranded_at(stream.address):
                self._servers.broken(stream.channel)
        self._search(stream)

    def _search(self, stream: Stream | None) -> None:
        for other in list(self._streams):
            if other is not stream:
                other.stayed_quiet()
            if unanswered := _is_unanswered(other, other is stream):
                self._missed(other.address)
            stranded = unanswered and other is not stream and self._is_stranded_at(other.address)
            if stranded or _needs_new_connection(other, other is stream):
                self._broke(other, "no answer")
        if self._search_ticks % ticks(0.075 if self._search_ticks < _EAGER_SEARCH_TICKS else 0.25) == 0:
            if self._streams and not self._servers.ticker.grant_search():
                return
            self._asked.clear()
            self.ask_next()
        self._search_ticks += 1
        if self._search_ticks >= _LONG_SEARCH_TICKS and self._ever_opened and self._current is None:
            self._trouble.search_is_long()

    def stop(self) -> None:
        self._stopped = True
        self._drop_all_but(None)

    def ask_next(self) -> None:
        """Asks the port's copies in turn. Every fourth round asks any server, in case all the copies have moved."""
        if self._detour.is_needed():
            for gateway in self._detour.gateways():
                self._ask(gateway)
        if self._opening.lost_leader:
            for address in self._copies:
                if not self._servers.is_troubled(address):
                    self._ask(address)
        turn = self._rounds
        self._rounds += 1
        if self._copies and turn % 4 != 3:
            self._ask_one_of(self._copies, turn)
        else:
            self._ask_one_of(self._servers.healthiest_first(), turn // 4 if self._copies else turn)

    def next_request(self, stream: Stream) -> wire.Request | None:
        if stream is not self._current:
            return None
        request = self._listener.next_request()
        return request if self._feed is None else self._feed.with_report(request)

    def on_message(self, stream: Stream, response: wire.Response) -> None:
        if stream.dropped:
            return
        opened = stream is not self._current and response.HasField("opened")
        if opened and not self._accept(stream, response.opened):
            return
        if stream is not self._current or stream.quiet_ticks >= _SUSPECT_TICKS:
            self._servers.answered(stream.address)
            if opened or stream is self._current:
                self._settle_on(stream)
        stream.heard(response)
        if opened:
            self._on_opened(stream, response.opened)
        if stream is self._current:
            self._on_answers(stream, response)
        if response.next_leader and not stream.dropped:
            self._may_be_awaited = True
            self._servers.connect_ahead(response.next_leader)
        if response.HasField("feed") and stream is self._current:
            self._switch_feed(response.feed)
        if response.HasField("redirect"):
            self._follow(stream, response.redirect)
        elif response.error.generation and not self._ever_opened:
            self._open_after(stream, response.error.generation)
        elif response.HasField("error"):
            self._rejected(stream, from_wire(response.error))

    def on_close(self, stream: Stream, final: Code | None, cause: str) -> None:
        if stream.dropped:
            return
        if final is None:
            if stream is self._current:
                self._trouble.reset(stream.address, cause)
            self._broke(stream, cause)
            self.ask_next()
        else:
            self._rejected(stream, TidelockError(final, cause))

    def _is_silent(self) -> bool:
        return self._current is not None and _is_unanswered(self._current, True)

    def _is_stranded_at(self, address: str) -> bool:
        """Whether the stream's own address is to be asked too, on a new connection. Later, gRPC would have ended it."""
        stream = self._current
        is_own = stream is not None and stream.address == address and stream.still_ticks < _ABANDON_TICKS
        return is_own and self._is_silent() and self._detour.is_only_way(self._copies)

    def _stream_to(self, address: str) -> Stream | None:
        """The latest one."""
        return next((stream for stream in reversed(self._streams) if stream.address == address), None)

    def _accept(self, stream: Stream, opened: wire.Opened) -> bool:
        """Returns whether to move to a stream that has opened, and drops it otherwise."""
        current = self._current
        ends_relay = current and current.quiet_ticks < _SUSPECT_TICKS and self._detour.relayed_to and not opened.relayed
        has_waited = current and current.still_ticks >= self._ways_left**2 * _GREETING_TICKS
        is_dead = self._is_silent() and opened.others_silent and has_waited
        if current and current.is_better_than(opened) and not ends_relay and not is_dead:
            if not opened.relayed or self._is_silent():
                current.aliases.add(stream.address)
            stream.quiet_ticks = 0
            self._drop(stream)
            return False
        if current and opened.is_put_port and self._is_silent() and current.channel.sends_large:
            self._ways_left += 1
        dialling = self._stream_to(opened.leader)
        if opened.relayed and dialling and not dialling.connected:
            # Its connection then outlasts it, since that may only be slow to come about.
            dialling.quiet_ticks = 0
        return True

    def _missed(self, address: str) -> None:
        """If that is the leader, the server that named it is asked again at once, now to relay."""
        if self._detour.missed(address):
            for gateway in self._detour.gateways():
                self._ask_again(gateway)

    def _ask_again(self, address: str) -> None:
        self._asked.discard(address)
        self._ask(address)

    def _on_opened(self, stream: Stream, opened: wire.Opened) -> None:
        self._ever_opened = True
        self._may_be_awaited = opened.saves_requests
        stream.fallbacks = set(opened.fallbacks)
        stream.channel.brings_items |= not opened.is_put_port
        # Later streams go on in this generation, and are turned away once another session has opened the name.
        self._opening.resume = False
        self._opening.generation = opened.generation
        self._opening.cluster = opened.cluster
        self._opening.is_put_port = opened.is_put_port
        self._detour.opened(stream.address, opened)
        self._note_copies(stream.address, opened.fallbacks)
        self._listener.on_opened(opened)

    def _on_answers(self, stream: Stream, response: wire.Response) -> None:
        self._outcomes += sum(len(run.steps) for run in response.completed)
        if answers := response.completed or response.not_completed:
            self._trouble.operation_answered()
            self._ways_left = 0
        # Any other response may have come in the middle of a large put.
        if (answers or not stream.channel.sends_large) and self._detour.try_return():
            self._ask_again(self._detour.relayed_to)
        self._listener.on_response(response)

    def _switch_feed(self, offer: wire.Feed) -> None:
        if self._feed is not None:
            self._feed.close()
        opening = wire.Open(port=self._opening.port, client=self._opening.client, feed=offer)
        self._feed = Feed(self._servers, opening, self._listener, self.wake) if offer.server else None

    def _stand_by_if_busy(self, stream: Stream) -> None:
        self._standby_in_ticks -= 1
        if self._standby_in_ticks > 0:
            return
        if self._outcomes >= _BUSY_OUTCOMES or self._feed is not None:
            for address in self._copies:
                if address != stream.address:
                    self._servers.stand_by(address)
        self._standby_in_ticks = _STANDBY_TICKS
        self._outcomes = 0

    def _stayed_quiet(self, stream: Stream) -> None:
        if stream.grace_left > 0 and not self._servers.is_troubled(stream.address):
            stream.grace_left -= 1
            return
        stream.grace_left = 0
        stream.stayed_quiet()
        if stream.quiet_ticks == _BRIEF_TICKS and self._servers.is_troubled(stream.address):
            # Another session of this connection has already sat out the wait.
            stream.ping()
            stream.quiet_ticks = _SUSPECT_TICKS
        elif stream.quiet_ticks == PING_TICKS or stream.quiet_ticks % _PING_AGAIN_TICKS == 0:
            stream.ping()
        elif stream.quiet_ticks == _SUSPECT_TICKS:
            self._servers.silent(stream.address)

    def _ask_one_of(self, addresses: list[str], start: int) -> bool:
        return any(self._ask(addresses[(start + i) % len(addresses)]) for i in range(len(addresses)))

    def _ask(self, address: str) -> bool:
        known = self._stream_to(address)
        if known and not (known is self._current and self._is_stranded_at(address)):
            return False
        if self._stopped or address in self._asked or not self._servers.may_dial(address):
            return False
        if self._current is not None and address in self._current.aliases and self._current.may_be_in_transfer():
            return False
        self._asked.add(address)
        may_be_busy = self._current is not None and not self._is_silent()
        self._opening.unreachable_leader = "" if may_be_busy else self._detour.unreachable_leader(address)
        try:
            self._streams.append(Stream(self, self._servers, address, self._opening))
        except TidelockError as no_token:
            self._end_unless_passing(address, no_token)
        return True

    def _settle_on(self, stream: Stream) -> None:
        self._drop_all_but(stream)
        self._current = stream
        stream.aliases.clear()
        self._trouble.search_ended()
        self._detour.search_ended()
        self._opening.lost_leader = ""
        self._asked.clear()
        self._search_ticks = 0
        self._rejected_since = None

    def _note_copies(self, leader: str, fallbacks: Sequence[str]) -> None:
        named = [address for address in dict.fromkeys([*fallbacks, leader]) if address]
        if fallbacks:
            self._copies = named
        self._servers.learn(named)

    def _follow(self, stream: Stream, redirect: wire.Redirect) -> None:
        was_leader = stream is self._current
        self._drop(stream)
        if was_leader and redirect.leader:
            self._opening.lost_leader = ""
        if stream.address == self._rejected_by:
            self._rejected_since = None
        self._note_copies(redirect.leader, redirect.fallbacks)
        self._trouble.redirected(stream.address, redirect)
        if self._detour.redirected(stream.address, redirect.leader):
            self._missed(redirect.leader)
        if self._stream_to(redirect.leader):
            # Asking the others again is then of use only if that one does not last.
            self._opening.lost_leader = redirect.leader
        elif redirect.leader:
            self._ask(redirect.leader)

    def _open_after(self, stream: Stream, generation: int) -> None:
        """Shows that this opening is newer than the name's generation, which a late copy of it could not."""
        self._opening.follows = generation
        self._drop(stream)
        self._ask_again(stream.address)

    def _rejected(self, stream: Stream, error: TidelockError) -> None:
        self._drop(stream)
        if self._opening.lost_leader == stream.address:
            self._opening.lost_leader = ""
        self._end_unless_passing(stream.address, error)

    def _end_unless_passing(self, address: str, error: TidelockError) -> None:
        self._trouble.rejected(address, str(error), for_room=error.code is Code.TOO_MANY)
        renewable = error.code is Code.UNAUTHENTICATED and callable(self._servers.options.token)
        # A partition may open long after its writer or reader has.
        is_under_way = self._ever_opened or self._opening.partition_epoch != 0
        if (renewable and is_under_way) or (error.code is Code.NOT_FOUND and self._ever_opened):
            self._rejected_by = address
            if self._rejected_since is None:
                self._rejected_since = self._search_ticks
            if self._search_ticks - self._rejected_since >= _REJECTED_TICKS:
                self._listener.end(error)
        elif error.code is not Code.TOO_MANY:
            self._listener.end(error)

    def _broke(self, stream: Stream, cause: str) -> None:
        self._trouble.broke(stream.address, cause)
        self._servers.broken(stream.channel)
        self._drop(stream)
        if not stream.connected:
            self._missed(stream.address)

    def _drop_all_but(self, kept: Stream | None) -> None:
        for stream in list(self._streams):
            if stream is not kept:
                self._drop(stream)

    def _drop(self, stream: Stream) -> None:
        if not stream.dropped:
            stream.cancel()
            self._streams.remove(stream)
            if stream.quiet_ticks >= _SUSPECT_TICKS:
                # After a partition, TCP would stay in its back-off for many seconds more.
                self._servers.broken(stream.channel)
            self._servers.leave(stream.channel)
            if stream is self._current:
                self._current = None
                self._opening.lost_leader = stream.address
                self._switch_feed(wire.Feed())
                self._listener.on_lost()
