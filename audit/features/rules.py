"""Rules that several plays share."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

from .record import Op, completed, grouped

Delivery = tuple[Any, Op]  # An item as it was put, and the take that had it.


def by_id(puts: Iterable[Op]) -> dict[str, Op]:
    return {put.value["id"]: put for put in puts}


def exactly_once(puts: list[Op], deliveries: list[Delivery]) -> Iterator[str]:
    known = by_id(puts)
    counts = Counter(item["id"] for item, _ in deliveries)
    for item, take in deliveries:
        put = known.get(item["id"])
        if not put or put.value != item or take.precedes(put):
            yield f"{take} has an item that was not put so: {put}"
        elif counts[item["id"]] > 1:
            yield f"{put} left {counts[item['id']]} times, once as {take}"
    yield from (f"{put} never left" for put in puts if put.value["id"] not in counts)


def in_order(puts: list[Op], deliveries: list[Delivery]) -> Iterator[str]:
    """The deliveries are listed in the order in which they left. None may pass a put that was surely earlier."""
    known = by_id(puts)
    latest: dict[object, Op] = {}
    for item, take in deliveries:
        if put := known.get(item["id"]):
            if passer := next((other for other in latest.values() if put.precedes(other)), None):
                yield f"{passer} left before {put}, which left as {take}"
            latest[put.line] = put


def true_stamps(puts: list[Op], stamps: list[Delivery]) -> Iterator[str]:
    known = by_id(puts)
    for stamp, take in stamps:
        put = known.get(stamp["value"]["id"])
        if put and (stamp["client"], stamp["seq"]) != (put.client, put.seq):
            yield f"{put} has the wrong stamp in {take}"


def whole_steps(ops: list[Op], *shapes: str) -> Iterator[str]:
    for step, members in grouped((op for op in ops if op.step), lambda op: op.step).items():
        if sorted(op.port for op in members) not in [sorted(shape.split()) for shape in shapes]:
            yield f"step {step} is {members}"
        elif max(op.sent for op in members) > min(op.answered for op in members):
            yield f"step {step} has no instant: {members}"


def cancels_answered(ops: list[Op], port: str) -> Iterator[str]:
    """Each cancel gets one list at that port, with items of its key only."""
    pieces = completed(ops, port)
    asked = Counter(op.value for op in completed(ops, "cancel"))
    answered = Counter(op.value["key"] for op in pieces if not op.value.get("more"))
    if asked != answered:
        yield f"at {port}, cancels without a list: {asked - answered}; lists without a cancel: {answered - asked}"
    for piece in pieces:
        if any(item["key"] != piece.value["key"] for item in piece.value["items"]):
            yield f"{piece} has an item of another key"


def cancels_of(ops: list[Op], port: str) -> dict[str, list[tuple[Op, Op]]]:
    """For each key, its cancels with their lists. One client cancels, one reads, and no list is long."""
    lists = grouped(completed(ops, port), lambda op: str(op.value["key"]))
    cancels = grouped(completed(ops, "cancel"), lambda op: str(op.value))
    return {key: list(zip(cancels[key], lists[key])) for key in cancels}


def cancels_in_time(puts: list[Op], ops: list[Op], port: str) -> Iterator[str]:
    """No later arrival is cancelled."""
    known = by_id(puts)
    for cancel, piece in (pair for pairs in cancels_of(ops, port).values() for pair in pairs):
        for item in piece.value["items"]:
            if item["id"] in known and cancel.precedes(known[item["id"]]):
                yield f"{cancel} cancelled the later {known[item['id']]}"
