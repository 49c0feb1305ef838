"""What each kind of connector may do, as conditions on a drained history."""

from collections import Counter
from collections.abc import Callable
from itertools import chain, zip_longest

from .history import History
from .record import LATE_REQUEST, Operation
from .waiting import counts, expiry, is_asked_for

Meaning = Callable[[History], None]


def shapes(*allowed: str) -> Meaning:
    """Each step completes exactly one operation on each port of one of these lists."""
    def check(history: History) -> None:
        for operations in history.steps.values():
            if sorted(each.port for each in operations) not in [sorted(shape.split()) for shape in allowed]:
                history.report("all-or-nothing", f"a step completed only or all of {operations}")
    return check


def carries(sources: str, sinks: str) -> Meaning:
    """Within a step, each take at `sinks` gets the item of the put at `sources`."""
    def check(history: History) -> None:
        for take in history.at(*sinks.split()):
            items = [each.item for each in history.steps[take.step] if each.port in sources.split()]
            if items != [take.item]:
                history.report("faithful", f"{take} got {take.item[:80]}, which its step did not put")
    return check


def _matched(history: History, puts: list[Operation], takes: list[Operation],
             may_lose: bool = False) -> list[tuple[Operation, Operation]]:
    """Pairs in the order of `takes`, after checking that each item arrived exactly once."""
    put_of = {put.item: put for put in puts}
    pairs = []
    for take in takes:
        if take.item in put_of:
            pairs.append((put_of.pop(take.item), take))
        else:
            history.report("exactly-once", f"{take} got {take.item[:80]}: doubled, refused or never put")
    for put in [] if may_lose else put_of.values():
        history.report("exactly-once", f"{put} was acknowledged and never delivered")
    return pairs


def _queue(history: History, pairs: list[tuple[Operation, Operation]], capacity: int) -> None:
    history.in_order([put for put, _ in pairs], "buffer order")
    history.in_order([take for _, take in pairs], "buffer order")
    for put, take in pairs:
        history.before(put, take, "an item is put before it is taken")
    for (_, take), (put, _) in zip(pairs, pairs[capacity:]):
        history.before(take, put, "buffer capacity")


def buffer(sources: str, sinks: str, capacity: int, admits: Callable[[Operation], bool] = lambda _: True) -> Meaning:
    """One side must have a single client, whose seqs then give the order of the items."""
    def check(history: History) -> None:
        takes = history.at(*sinks.split())
        pairs = _matched(history, list(filter(admits, history.at(*sources.split()))), takes)
        if len({(take.port, take.client) for take in takes}) > 1:
            pairs.sort(key=lambda pair: pair[0].seq)
        _queue(history, pairs, capacity)
    return check


def conserves(source: str, sinks: str, admits: Callable[[Operation], bool] = lambda _: True) -> Meaning:
    """Each admitted item of the single writer leaves once, and each reader sees them in order."""
    def check(history: History) -> None:
        pairs = _matched(history, list(filter(admits, history.at(source))), history.at(*sinks.split()))
        for put, take in pairs:
            history.before(put, take, "an item is put before it is taken")
        for sink in sinks.split():
            history.in_order([put for put, take in pairs if take.port == sink], "buffer order")
    return check


def passes_if(source: str, sink: str, holds: Callable[[Operation], bool]) -> Meaning:
    def check(history: History) -> None:
        for put in history.at(source):
            if "n" not in put.value:
                history.report("faithful", f"{put} completed though its expression fails")
            elif holds(put) != any(each.port == sink for each in history.steps[put.step]):
                history.report("faithful", f"the filter judged {put} wrongly")
    return check


def in_turn(*ports: str) -> Meaning:
    """Each port has a single client."""
    def check(history: History) -> None:
        turns = list(chain.from_iterable(zip_longest(*(history.at(port) for port in ports))))
        taken = [turn for turn in turns if turn]
        if turns[:len(taken)] != taken:
            history.report("faithful", f"turns were skipped: {Counter(turn.port for turn in taken)}")
        history.in_order(taken, "ports take turns")
    return check


def alternates(sources: list[str], sink: str) -> Meaning:
    def check(history: History) -> None:
        takes = history.at(sink)
        _matched(history, history.at(*sources), takes)
        for start in range(0, len(takes), len(sources)):
            puts = {each.port: each.item for each in history.steps[takes[start].step]}
            if [take.item for take in takes[start:start + len(sources)]] != [puts.get(port) for port in sources]:
                history.report("faithful", f"the round that starts at {takes[start]} is out of order")
    return check


def loses_only_when_full(source: str, sink: str, capacity: int) -> Meaning:
    def check(history: History) -> None:
        pairs = _matched(history, history.at(source), history.at(sink), may_lose=True)
        _queue(history, pairs, capacity)
        kept = {put for put, _ in pairs}
        stored = 0
        for put in history.at(source):
            if put in kept:
                stored += 1
            elif stored < capacity:
                history.report("never-partial", f"{put} was lost before the buffer had ever been full")
            else:
                history.before(put, pairs[stored - capacity][1], "lossy loses only while the buffer is full")
    return check


def loses_only_unread(source: str, sink: str) -> Meaning:
    """One writer and one reader."""
    return _heeds(sink, source, "was lost")


def prefers_writer(high: str, sink: str) -> Meaning:
    """One reader, and one writer at the preferred input."""
    return _heeds(high, sink, "got the low input's item")


def _heeds(preferred: str, port: str, wrong: str) -> Meaning:
    """A step at `port` leaves out `preferred` only if no request counts there."""
    def check(history: History) -> None:
        waiters = [each for each in history.operations if each.port == preferred]
        for operation in history.at(port):
            if any(each.port == preferred for each in history.steps[operation.step]):
                continue
            passed = [each for each in waiters if is_asked_for(history, each, operation, from_call=True)
                      and _outlasts(history, each, operation) and counts(history, each, operation, from_call=True)]
            arrived = [each for each in passed if counts(history, each, operation)]
            for waiter in (arrived or passed)[:1]:
                history.report("never-partial" if arrived else LATE_REQUEST,
                               f"{operation}, sent at {operation.sent:.3f}, {wrong} while {waiter} waited, asked "
                               f"through {', '.join(each.journey for each in waiter.exchanges)}, "
                               f"{history.moment(operation.answered)}")
    return check


def _outlasts(history: History, waiter: Operation, other: Operation) -> bool:
    if waiter.step:
        return any(each.port == other.port and each.seq > other.seq for each in history.steps[waiter.step])
    return all(other.answered < expiry(each) for each in waiter.exchanges)


def prefers_buffer(high: str, low: str, sink: str, capacity: int) -> Meaning:
    """`high` feeds the preferred input through a buffer, so its acknowledgement proves that an item waits."""
    def check(history: History) -> None:
        urgent: list[Operation] = []
        passed: list[tuple[Operation, int]] = []
        for take in history.at(sink):
            lows = [each for each in history.steps[take.step] if each.port == low]
            if not lows:
                urgent.append(take)
            elif lows[0].item == take.item:
                passed.append((take, len(urgent)))
            else:
                history.report("faithful", f"{take} did not get the item of {lows[0]}")
        pairs = _matched(history, history.at(high), urgent)
        _queue(history, pairs, capacity)
        for take, served in passed:
            if served < len(pairs):
                history.before(take, pairs[served][0], "low flows only while the high buffer is empty")
    return check


def latest(source: str, sink: str, rereads: bool) -> Meaning:
    """A variable, or without `rereads` a place whose unread item is replaced. It has a single writer."""
    def check(history: History) -> None:
        puts = history.at(source)
        takes = history.at(sink)
        if not rereads:
            _matched(history, puts, takes, may_lose=True)
            if puts and puts[-1].item not in {take.item for take in takes}:
                history.report("exactly-once", f"{puts[-1]} was never replaced and never delivered")
        index_of = {put.item: index for index, put in enumerate(puts)}
        for take in takes:
            index = index_of.get(take.item)
            if index is None:
                history.report("exactly-once", f"{take} got {take.item[:80]}: refused or never put")
                continue
            history.before(puts[index], take, "an item is put before it is read")
            if index + 1 < len(puts) and puts[index + 1].step != take.step:
                history.before(take, puts[index + 1], "a read gets the latest item")
    return check
