"""One client on one port: it numbers operations, sends them in batches, and repeats them on each new stream.

Callers on any thread hand in promises, under `lock`. The rest runs on the network's loop, which keeps the promises only
after it has let go of the lock, or has the callers' own loop keep them.
Closing cancels what waits, then saves `done`, forgets the client, or leaves a name that it has not used.
"""

import asyncio
import concurrent.futures
import contextlib
import copy
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable

from tidelock import _ports_pb2 as wire
from tidelock._answers import Answers
from tidelock._done import Done
from tidelock._errands import ERRANDS, Batch
from tidelock._enrolment import Enrolment, Member
from tidelock._errors import Code, TidelockError, disowns_items
from tidelock._link import Link
from tidelock._options import SessionOptions
from tidelock._pacer import Pacer
from tidelock._putters import Putters, Unnumbered
from tidelock._receipts import Receipts
from tidelock._routing import index_in
from tidelock._servers import Servers
from tidelock._takers import Takers
from tidelock._threads import LOCK, Pending
from tidelock._ticker import TICK_SECONDS, ticks
from tidelock._values import Completed, Payload
from tidelock._window import MAX_PUT_BYTES, NEVER, Call, News, Promise, Window

_LAZY_DONE_TICKS = ticks(0.5)
_EXPIRY_TICKS = ticks(0.1)
_CLOSE_TICKS = ticks(5)
# Closing waits less for a name, and for puts that it has left uncancelled.
_LEAVE_TICKS = ticks(1)
_MAX_BACK_OFF_TICKS = ticks(0.2)
# How long it is idle before its link may rest.
_REST_SECONDS = 2
# The largest put that is left to an errand without waiting for it.
_ERRAND_BYTES = 16 << 10


def wrong_direction(port: str, puts: bool) -> TidelockError:
    advice = "is an output: take from it" if puts else "is an input: put to it"
    return TidelockError(Code.WRONG_DIRECTION, f"{port} {advice}")


def _put_unattended(puts: list[tuple["Session", Payload, Call]]) -> None:
    by_session: defaultdict[Session, list[tuple[Payload, Call]]] = defaultdict(list)
    for session, value, call in puts:
        by_session[session].append((value, call))
    for session, own in by_session.items():
        session.put_unattended(own)


# One for all sessions, since puts that went to partitions in turn would otherwise each need an errand.
_UNATTENDED = Batch(_put_unattended)


class Session:
    def __init__(
        self,
        servers: Servers,
        port: str,
        options: SessionOptions,
        puts: bool,
        callers_loop: asyncio.AbstractEventLoop | None,
        on_end: Callable[["Session"], None],
        partition_epoch: int = 0,
        patient: bool = False,
        enrolment: Enrolment | None = None,
    ) -> None:
        """A `patient` session is one of several partitions. It takes calls at once, and opens however late."""
        self._patient = patient
        self._enrolment = enrolment
        self._member: Member | None = None
        if enrolment is not None:
            enrolment.flushes.append(self.flush)
        self.has_opened = False
        # Whether a step may rely on the absence of a request at its port, as of its latest stream.
        self.saves_requests = False
        self._leftovers_logged = False
        self._early_receipts: list[Promise] = []
        self._callers_loop = callers_loop
        self._on_end = on_end
        self.port = port
        self.options = options
        self.lock = LOCK
        self.window = Window(0, index_in(port))
        self.news: News = []
        # A caller has no repeat, and its next opening drops the outcomes.
        self.putters = Putters(port, self.window, self.news, holds=options.resume and not options.renumbers)
        self.takers = Takers(self.window, self.news)
        self._callers: Putters | Takers = self.putters if puts else self.takers
        self.answers = Answers(self.window, puts, self._callers, self._may_reuse_seq, not options.keep_outcomes)
        # How many more puts may join that errand.
        self._sure_room = 0
        self._sure_for: object = None
        self.at_open = wire.Opened()
        self.failure: TidelockError | None = None
        self.closing_since: int | None = None
        # Whether its program has closed it, which it may do after a failure too.
        self.is_closed = False
        # Where done stays, if closing has left puts uncancelled.
        self._done_at_stop: int | None = None
        self._has_timeouts = False
        # Called under the lock after answers have been applied, when a full window gains room, and at the end.
        self.on_progress: Callable[[], None] = lambda: None
        self._loop = asyncio.get_running_loop()
        self.opened = asyncio.Event()
        self.ended = asyncio.Event()
        self._puts = puts
        self.servers = servers
        self._first_seq = 1
        self._done = Done(self._released)
        self._receipts = Receipts(self.news)
        # Whether `close` has nothing more to say of done.
        self._done_accounted_for = options.forget_on_close
        self._ticks = self._back_off_ticks = self._back_off_until = 0
        self._pacer = Pacer()
        self._flush_due = self._cancel_wanted = self._forget_sent = False
        # A new stream gets a request even if it is empty, since a change waits for that.
        self._check_in_due = False
        self._closed_unopened = self._leave_sent = self._leave_answered = self._withdrawing = False
        opening = wire.Open(port=port, client=options.client, resume=options.resume, near=servers.options.addresses[0])
        opening.accepts_feeds = not puts and options.accepts_feeds
        opening.ephemeral = options.ephemeral
        opening.partition_epoch = partition_epoch
        opening.stay = options.is_named
        opening.replays = puts and options.replays_at(port)
        opening.renumber = options.renumbers
        opening.confirm = options.ephemeral and not puts
        opening.throwaway = opening.await_after_close = options.forget_on_close and not (puts or options.resume)
        if options.seek is not None:
            opening.seek.CopyFrom(options.seek)
        if options.resume:
            opening.is_put_port = puts
        self._link = Link(servers, opening, self)
        # An idle session gets no ticks, so that it costs nothing.
        self._ticking = True
        self._resting: asyncio.TimerHandle | None = None
        servers.ticker.add(self._tick)
        self._link.ask_next()

    def is_open(self) -> bool:
        return self.closing_since is None and self.failure is None and self.answers.gap_error is None

    def why_not_open(self) -> TidelockError | None:
        return self._closed() if self.closing_since is not None else self.failure or self.answers.gap_error

    def require_open(self) -> None:
        if (error := self.why_not_open()) is not None:
            raise TidelockError(error.code, error.message)

    def has_items_to_give(self) -> bool:
        """Those that came before an error are given before it. Needs the lock."""
        error = self.failure or self.answers.gap_error
        return self.takers.holds_items() and not (self.is_closed or (error is not None and disowns_items(error)))

    def is_answering(self) -> bool:
        return self._link.is_answering()

    def unreachable(self) -> TidelockError:
        place = f"{self.port} at {','.join(self.servers.options.addresses)}"
        return TidelockError(Code.UNREACHABLE, f"cannot open {place}: {self._link.trouble()}")

    def room(self) -> int:
        """Needs the lock."""
        if self.has_opened:
            return max(0, self.window.room()) + self.takers.spare()
        fits = self.putters.unnumbered_bytes < MAX_PUT_BYTES
        return max(0, self.options.window - len(self.putters.backlog)) if fits else 0

    def has_unnumbered_puts(self) -> bool:
        return not (self.opened.is_set() or self.options.forget_on_close) and bool(self.putters.backlog)

    def put(self, value: Payload, call: Call, new_promise: Callable[[], Promise]) -> Promise | None:
        """Returns None if the put fits the window, and otherwise the promise of its admission."""
        with self.lock:
            self.require_open()
            if call.deadline != NEVER:
                self._has_timeouts = True
            if not self.has_opened and self.room() > 0:
                self.putters.unnumbered_bytes += len(value.data)
                self.putters.backlog.append((value, call, Unnumbered(call.promise)))
                return None
            if self.putters.backlog or self.window.room() <= 0:
                admission = new_promise()
                self.putters.backlog.append((value, call, admission))
                self._keep_ticking()
                return admission
            self.putters.add(value, call)
            self.flush()
            return None

    def reject(self, error: TidelockError) -> None:
        """A put cannot be sent. A named writer's later runs go by the numbers, so no later put may take its own."""
        with self.lock:
            if self.is_open() and not self.options.forget_on_close:
                self.answers.note_gap(self.window.next + len(self.putters.backlog), error)
                self._done.send_again()
                self.flush()

    def leave_to_errand(self, value: Payload, call: Call) -> bool:
        """Returns False, and does nothing, unless the put is sure to fit even if every errand that is due adds one."""
        if len(value.data) > _ERRAND_BYTES:
            return False
        with self.lock:
            self._sure_room -= 1
            if self._sure_room >= 0 and self._sure_for is _UNATTENDED.errand and _UNATTENDED.join((self, value, call)):
                return True
            self._sure_room = self.putters.sure_room(_ERRAND_BYTES) - _UNATTENDED.waiting - len(ERRANDS.due) - 1
            if self._sure_room < 0 or not self.is_open():
                return False
            _UNATTENDED.begin((self, value, call))
            self._sure_for = _UNATTENDED.errand
            return True

    def put_unattended(self, puts: list[tuple[Payload, Call]]) -> None:
        """Their callers have gone on, so an error goes to their promises."""
        is_open, add = self.is_open(), self.putters.add
        for value, call in puts:
            try:
                if not is_open:
                    self.require_open()
                if call.deadline != NEVER:
                    self._has_timeouts = True
                add(value, call)
            except TidelockError as error:
                self.news.append((call.promise, error, None))
        self.flush()

    def take(self, call: Call) -> None:
        with self.lock:
            if not self.has_items_to_give():
                self.require_open()
            self._has_timeouts |= call.deadline != NEVER
            self.takers.add(call)
            self.flush()

    def take_ahead(self, count: int) -> None:
        with self.lock:
            self.require_open()
            if not 1 <= count <= self.window.room():
                raise ValueError(f"the count must be from 1 to {self.window.room()}, not {count}")
            for _ in range(count):
                self.takers.start(None)
            self.flush()

    def repeat(self, seq: int, call: Call) -> None:
        with self.lock:
            self.putters.repeat(seq, call)
            self._has_timeouts = True
            self.flush()

    def abandon(self, call: Call) -> None:
        """Its caller has stopped waiting."""
        with self.lock:
            self._callers.abandon(call)
            self.on_progress()
            self.flush()

    def abandon_repeat(self, seq: int, call: Call) -> None:
        with self.lock:
            self.putters.abandon_repeat(seq, call)

    def require_answered(self, seq: int) -> None:
        """Needs the lock."""
        operation = self.window.operations.get(seq)
        if operation is None and seq < self.window.next:
            return
        if operation is None or not isinstance(operation.word, Completed) or not operation.reported:
            raise ValueError(f"take {seq} on {self.port} has not been answered")
        if seq in self.takers.unclaimed:
            raise ValueError(f"take {seq} on {self.port} has not been answered to any caller")

    def release(self, seqs: Iterable[int]) -> None:
        """Their items are acknowledged. Needs the lock."""
        window = self.window
        was_full = window.room() <= 0
        for seq in seqs:
            if seq in window.operations:
                window.release(seq)
        if not self._ticking:
            self._keep_ticking()
        if was_full:
            self._admit()
            self.on_progress()
        if window.unsent > 0 or self.closing_since is not None or self._done.is_urgent():
            self.flush()

    def cancel(self) -> None:
        """Each operation is sent or repeated as cancelled, so the cancellation outlives a failover."""
        with self.lock:
            now = time.monotonic()
            for operation in self.window.operations.values():
                if operation.word is None:
                    operation.cancel(now)
                    self._has_timeouts = self._cancel_wanted = True
            self.putters.cancel()
            self.takers.cancel()
            self.flush()

    def save_done(self, promise: Promise) -> None:
        with self.lock:
            if self.failure is not None or self._done.is_saved():
                self.news.append((promise, self.failure, None))
            else:
                self._done.waiters.append((self._done.released(), promise))
                self._done.send_again()
            self.flush()

    def receipt(self, promise: Promise) -> None:
        with self.lock:
            if not self.has_opened and self.failure is None:
                self._early_receipts.append(promise)
                return
            self._receipts.waiters.append((self._newest_seq(), promise))
            if self.failure is not None:
                self._receipts.fail(self.failure)
            self.flush()

    def start_closing(self) -> None:
        with self.lock:
            self.is_closed = True
            if self.closing_since is None and self.failure is None:
                self.closing_since = self._ticks
                self._closed_unopened = not self.opened.is_set()
                self.putters.refuse_backlog(NEVER, self._closed())
                self._done.send_again()
                if self._puts and not self.options.forget_on_close and self.window.has_uncancelled():
                    # A refusal would use up a number, and the name's next run would pass over its record.
                    self._done_at_stop = self._released()
                    self.flush()
                else:
                    self.cancel()
                self.on_progress()

    async def close(self) -> None:
        """Raises, once, if the session has ended with the done of a durable name unsaved."""
        if self.has_unnumbered_puts():
            # A named writer cancels no put, so it gives these a moment to get numbers.
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(self.opened.wait(), _LEAVE_TICKS * TICK_SECONDS)
        self.start_closing()
        await self.ended.wait()
        self._log_leftovers()
        with self.lock:
            accounted_for, self._done_accounted_for = self._done_accounted_for, True
            if not (accounted_for or self._done.is_saved()):
                raise TidelockError(Code.CLOSED, f"done may not be saved on {self.port}: {self.failure}")

    def tell(self, promise: Promise, word: object) -> None:
        """Keeps a promise where its caller waits, unless it has been kept."""
        with self.lock:
            self.news.append((promise, word, None))
            self.flush()

    def call_later(self, seconds: float, action: Callable[[], object]) -> None:
        """On the loop, from any thread."""
        self._loop.call_soon_threadsafe(self._loop.call_later, seconds, action)

    def flush(self) -> None:
        """Has the loop send what is unsent and keep the promises that are due. Needs the lock."""
        if not self._flush_due:
            self._flush_due = True
            self._keep_ticking()
            self._loop.call_soon_threadsafe(self._flush)

    def on_opened(self, opened: wire.Opened) -> None:
        if opened.is_put_port != self._puts:
            self.end(wrong_direction(self.port, self._puts))
            return
        with self.lock:
            if not self.opened.is_set():
                self.at_open = opened
                keep = self.options.keep_outcomes
                resume_at = opened.next_seq if self._puts or keep else opened.done + 1
                self._first_seq = self.options.starting_at or resume_at
                self.window.start_at(self._first_seq)
                self.takers.own_from = 0 if self.options.starting_at else opened.next_seq
                self._done.saved(opened.done)
                self.window.limit, self.has_opened = self.options.window, True
                self.putters.admit()
            for operation in self.window.operations.values():
                self.window.send_again(operation)
            self._done.send_again()
            self._back_off_until = 0
            self._cancel_wanted = self._forget_sent = False
            self._check_in_due = True
            if self._enrolment is not None:
                self._member = self._enrolment.join(self.window.partition, opened)
            self.saves_requests = opened.saves_requests
            self._receipts.opened(opened)
            self.on_progress()
            self._ask_early_receipts()
            if self._receipts.waiters:
                self.flush()
        self._link.wake()
        self.opened.set()

    def on_response(self, response: wire.Response) -> None:
        with self.lock:
            # Puts that were submitted before a rejection must fail with it.
            ERRANDS.run_due()
            self._keep_ticking()
            self._apply(response)
            self._receipts.heard(response)
            if self._member and response.subscribed:
                self._member.subscribed()
            self._leave_answered = self._leave_sent
            self._admit()
            self.on_progress()
            if self.window.unsent > 0 or not self.is_open():
                self.flush()
        self._deliver()

    def settled_through(self) -> int:
        with self.lock:
            return self.answers.settled_through()

    def on_lost(self) -> None:
        with self.lock:
            self._keep_ticking()

    def next_request(self) -> wire.Request | None:
        with self.lock:
            if self._forget_sent:
                return None
            if not self.is_open() and self._may_forget():
                self._forget_sent = True
                return wire.Request(forget=True)
            if not self._leave_sent and self._is_leaving():
                self._leave_sent = True
                self._link.leave()
                return wire.Request(leave=True, ping=True)
            send_operations = self.window.unsent > 0 and self._ticks >= self._back_off_until and not self._withdrawing
            if self._member:
                send_operations = send_operations and (self.closing_since is not None or self._member.may_take())
                if (subscribe := self._member.next()) is not None:
                    return wire.Request(subscribe=subscribe)
            if not (send_operations or self._check_in_due or self._cancel_wanted or self._done.is_unsent()):
                return None
            self._check_in_due = False
            request = wire.Request()
            self._done.add_to(request, not self.is_open())
            if self._cancel_wanted:
                # A request's cancel follows its operations, and must not catch those that came after the call.
                self._cancel_wanted = False
                request.cancel = True
            elif send_operations:
                now = time.monotonic()
                self.window.fill(request, now)
                self._pacer.sent(self.window.next - 1, now)
            return request

    def end(self, error: TidelockError) -> None:
        with self.lock:
            if self.failure is not None:
                return
            if self._withdrawing and error.code is Code.FORGOTTEN:
                # A name that settled nothing goes once it has been left.
                error = self._closed()
            self.failure = (self.answers.gap_error or error) if self._forget_sent else error
            self.answers.fail_all(error)
            self.putters.refuse_backlog(NEVER, error)
            self.takers.fail_all(error)
            self.news += [(promise, error, None) for _, promise in self._done.waiters]
            self._receipts.fail(error)
            self._ask_early_receipts()
            self.on_progress()
        self._link.stop()
        self._deliver()
        self.opened.set()
        self.ended.set()
        self._on_end(self)

    def _log_leftovers(self) -> None:
        """Nobody comes back under a throwaway name. A worker's jobs come again by themselves."""
        options = self.options
        if self._puts or not options.forget_on_close or options.ephemeral or self._leftovers_logged:
            return
        with self.lock:
            self._leftovers_logged = True
            items = sum(isinstance(take.word, Completed) for take in self.window.operations.values())
        if (items or self.answers.doubts) and self.failure is not None and not disowns_items(self.failure):
            left = f"{items} unacknowledged items and {self.answers.doubts} takes of unknown outcome"
            command = f"tidelock collect {self.port} --client {options.client} --erase"
            log = logging.getLogger("tidelock")
            log.warning("%s leaves %s at %s. To get them: %s", options.client, left, self.port, command)

    def _ask_early_receipts(self) -> None:
        while self._early_receipts:
            self.receipt(self._early_receipts.pop())

    def _apply(self, response: wire.Response) -> None:
        now, gap_error = time.monotonic(), self.answers.gap_error
        for run in response.completed:
            self._link.settled(last_seq := run.first_seq + len(run.steps) - 1)
            if self._puts:
                self._pacer.completed(last_seq, response.request_gap_ms, now)
            self._done.bytes_taken += self.answers.completed(run)
            self._back_off_ticks = 0
        for answer in response.not_completed:
            if answer.HasField("refused"):
                self._link.settled(answer.seq)
            if self.answers.not_completed(answer, now) and self._ticks >= self._back_off_until:
                self._back_off_ticks = min(_MAX_BACK_OFF_TICKS, self._back_off_ticks * 2 + 1)
                self._back_off_until = self._ticks + self._back_off_ticks
            self._has_timeouts = True
        if self.answers.gap_error is not None and self.answers.gap_error is not gap_error:
            self.putters.refuse_backlog(NEVER, self.answers.gap_error)
            self._done.send_again()
        if response.done_saved:
            self.news += [(promise, None, None) for promise in self._done.saved(response.done_saved)]

    def _may_reuse_seq(self) -> bool:
        """A put must not get a rejected one's seq if it was made already, or if a later run goes by the numbers."""
        return not self._puts or (self.options.forget_on_close and not self.putters.backlog)

    def _admit(self) -> None:
        self.putters.admit()
        if self.failure is None and self.answers.gap_error is None:
            self.takers.start_takes()
        if self._receipts.waiters:
            self._receipts.review(self.answers.settled_through(), self._newest_seq())

    def _newest_seq(self) -> int:
        return self.window.next - 1 + len(self.putters.backlog)

    def _released(self) -> int:
        """A writer's first put releases the outcomes of the name's earlier sessions."""
        window = self.window
        if self._done_at_stop is not None:
            return self._done_at_stop
        if self.options.keep_outcomes:
            return 0
        if window.first > self._first_seq:
            return min(window.first - 1, self.putters.heard_through()) if self._puts else window.first - 1
        return min(window.first, self.at_open.next_seq) - 1 if self._puts and window.next > window.first else 0

    def _flush(self) -> None:
        with self.lock:
            self._admit()
            wait_seconds = self._pacer.wait_seconds(time.monotonic())
            if wait_seconds > 0 and 0 < self.window.unsent < self.window.unsettled:
                self._loop.call_later(wait_seconds, self._flush)
                return
            self._flush_due = False
            stopped = self._done_at_stop is not None and self._ticks - (self.closing_since or 0) >= _LEAVE_TICKS
            if stopped and self.window.unsettled > 0 and not self._withdrawing:
                # `leave` may lie behind large puts.
                self._withdrawing, self._leave_answered = True, False
                self._link.withdraw()
            settled = (self.window.unsettled == 0 or stopped) and not self._may_forget() and self._done.is_saved()
            finished = self.failure is None and not self.is_open() and (settled or not self.opened.is_set())
            finished = finished and not self.putters.backlog and not self._is_leaving()
            self._done_accounted_for |= finished
            needs_link = not finished and (self._awaits_answers() or self._done.is_unsent())
        if needs_link:
            self._link.rouse()
        self._link.wake()
        self._deliver()
        if finished:
            self.end(self._closed() if stopped else self.answers.gap_error or self._closed())

    def _keep_ticking(self) -> None:
        """Needs the lock."""
        if not self._ticking and self.failure is None:
            self._ticking = True
            self._loop.call_soon_threadsafe(self.servers.ticker.add, self._tick)

    def _awaits_answers(self) -> bool:
        return self.window.unsettled > 0 or not self.is_open() or bool(self._member and self._member.is_awaited())

    def _is_idle(self) -> bool:
        busy = self._flush_due or self._has_timeouts or self._awaits_answers()
        return not (busy or self._done.waiters or self._done.is_unsent()) and self._link.is_calm()

    def _rest_later(self) -> None:
        """A worker's name lasts only while it has a stream."""
        if self._resting is not None:
            self._resting.cancel()
        if self._link.may_rest() and not self.options.ephemeral:
            self._resting = self._loop.call_later(_REST_SECONDS, self._rest)

    def _rest(self) -> None:
        """Its done must be saved first, since no later leader would hear it."""
        with self.lock:
            if self._ticking or not self._link.may_rest():
                return
            if not self._done.is_saved():
                self.save_done(concurrent.futures.Future[None]())
                return
        self._link.rest()

    def _tick(self) -> None:
        with self.lock:
            if self.failure is not None or self._is_idle():
                self._ticking = False
                self.servers.ticker.remove(self._tick)
                self._rest_later()
                return
            self._ticks += 1
            if self._has_timeouts and self._ticks % _EXPIRY_TICKS == 0:
                now = time.monotonic()
                full = f"not sent: too many operations on {self.port} are unanswered or unacknowledged"
                callers_wait = self._callers.expire(now, TidelockError(Code.TOO_MANY, full))
                self._has_timeouts = self.answers.expire(now, self._link.trouble()) or callers_wait
            if self._ticks == self._back_off_until or (self._ticks % _LAZY_DONE_TICKS == 0 and self._done.is_unsent()):
                self.flush()
            if self.closing_since is not None and (self._ticks - self.closing_since) % _LEAVE_TICKS == 0:
                self.flush()
            expects_answers = self._awaits_answers() or bool(self._done.waiters)
        self._deliver()
        is_late = self._ticks * TICK_SECONDS > self.servers.options.connect_timeout
        if is_late and not (self.has_opened or self._patient):
            self.end(self.unreachable())
        elif self.closing_since is not None and self._ticks - self.closing_since > _CLOSE_TICKS:
            self.end(TidelockError(Code.CLOSED, f"closed before the outcome was known: {self._link.trouble()}"))
        else:
            self._link.tick(expects_answers)

    def _deliver(self) -> None:
        with self.lock:
            news = self.news.copy()
            self.news.clear()
        if self._callers_loop is None:
            self._tell(news)
        elif news:
            with contextlib.suppress(RuntimeError):  # The loop has ended, so nobody waits.
                self._callers_loop.call_soon_threadsafe(self._tell, news)

    def _tell(self, news: News) -> None:
        for promise, word, _ in self._hear(news) if news else ():
            if promise.done():
                continue
            if isinstance(word, TidelockError):
                promise.set_exception(copy.copy(word))
            else:
                promise.set_result(word)

    def _hear(self, news: News) -> News:
        """Lets done pass the puts. Returns the promises that must be kept without the lock."""
        watched: News = []
        with self.lock:
            for entry in news:
                promise, word, put = entry
                if type(promise) is not Pending or type(word) is not Completed or not promise.set_if_unwatched(word):
                    watched.append(entry)
                    if put is not None and promise.done():
                        self.putters.abandon(put)
                        continue
                if put is not None and self.options.resume:
                    self.putters.heard(put)
            self._keep_ticking()
        return watched

    def _may_forget(self) -> bool:
        """An item that was taken but not acknowledged exists only under this name, so the name has to stay."""
        stopped = self._puts and self.answers.gap_error is not None and self.window.unsettled == 0
        holds_nothing = not self.window.operations or (stopped and self._done.is_saved())
        return self.options.forget_on_close and not self._closed_unopened and holds_nothing

    def _is_leaving(self) -> bool:
        """The port keeps an unused name, and saved puts, until it hears that its sessions have left.

        An opening may have reached it unanswered, so that goes on, unless it could end a later session.
        """
        if self.closing_since is None or self._leave_answered:
            return False
        if self._ticks - self.closing_since >= _LEAVE_TICKS:
            return self._withdrawing and (self.options.resume or self._ticks - self.closing_since < 2 * _LEAVE_TICKS)
        if self._done_at_stop is not None:
            return True
        if not self.opened.is_set():
            return not self.options.resume
        return self.at_open.next_seq == 1 and self.window.next == self._first_seq and not self._may_forget()

    def _closed(self) -> TidelockError:
        return TidelockError(Code.CLOSED, f"the session on {self.port} is closed")
