"""Orders that wait in a bag, book from two pools and become jobs, and that one put cancels in either place."""

from collections import Counter
from collections.abc import Iterator
from math import inf

from .record import Json, Op, completed, grouped
from .rules import by_id, cancels_answered, cancels_in_time, cancels_of, exactly_once
from .stage import Play, Stage
from .work import LEASE_S, TRIES, hire, judge_jobs

KEYS = 30


def _fits(kind: str, order: Json, resource: Json) -> bool:
    return bool(resource["n"] >= order["n"] if kind == "truck" else resource["n"] % 3 == order["n"] % 3)


def cast(stage: Stage) -> None:
    random = stage.scene.random
    trucks = ["none"]

    def truck() -> Json:
        trucks.append((item := stage.item())["id"])
        return item

    stage.write("order", "shop-http", lambda: stage.item(KEYS), most=4)
    stage.write("order", "shop-java", lambda: stage.item(KEYS), "java", most=4)
    stage.write("truck", "yard", truck, "typescript", pause_s=0.3)
    stage.write("crane", "yard", stage.item, "python", pause_s=0.3)
    stage.write("retire", "yard", lambda: random.choice(trucks[-40:]), most=1)
    cancel = stage.writer("cancel", "desk")

    async def cancel_some() -> None:
        while stage.feeding:
            await cancel([stage.item(KEYS)["key"]])
            await stage.rest(0.4)

    async def cancel_all() -> None:
        for key in range(KEYS):
            before = len(stage.scene.ops)
            while not any(op.step and op.port == "cancel" and op.name == "haul" for op in stage.scene.ops[before:]):
                await cancel([f"k{key}"])

    stage.feeders.append(cancel_some())
    stage.closing.append(cancel_all)
    for port, way in ("done", "python"), ("unbooked", "typescript"), ("stopped", "java"):
        stage.read(port, "clerk", way)
    for index in range(2):
        hire(stage, f"worker-{index}")


def _bookings(ops: list[Op]) -> list[tuple[Json, Op]]:
    return [(op.value["job"], op) for op in completed(ops, "done")] + [
        (item, op) for op in completed(ops, "stopped") for item in op.value["items"]]


def judge(ops: list[Op]) -> Iterator[str]:
    orders, bookings = completed(ops, "order"), _bookings(ops)
    unbooked = [(item, op) for op in completed(ops, "unbooked") for item in op.value["items"]]
    yield from exactly_once(orders, [(booking["order"], op) for booking, op in bookings] + unbooked)
    yield from judge_jobs(ops, [(op.value, op) for op in completed(ops, "done")], lambda job: str(job["id"]))
    for port in "unbooked", "stopped":
        yield from cancels_answered(ops, port)
        yield from cancels_in_time(orders, ops, port)
    yield from _judge_missed_cancels(ops)
    for kind in "truck", "crane":
        yield from _judge_pool(ops, kind)


def _judge_missed_cancels(ops: list[Op]) -> Iterator[str]:
    """An order that was there before a cancel of its key gets to no worker after it."""
    orders, cancels = by_id(completed(ops, "order")), cancels_of(ops, "stopped")
    for job in completed(ops, "work"):
        order = orders.get(job.value["job"]["id"])
        for cancel, _ in cancels.get(job.value["job"]["key"], []):
            if order and order.precedes(cancel) and cancel.precedes(job):
                yield f"{cancel} missed {order}, which then became {job}"


def _judge_pool(ops: list[Op], kind: str) -> Iterator[str]:
    added, orders, bookings = completed(ops, kind), by_id(completed(ops, "order")), _bookings(ops)
    known = by_id(added)
    ordered = {booking[kind]["id"]: orders.get(booking["id"], take).sent for booking, take in bookings}
    retired = grouped(completed(ops, "retire"), lambda op: str(op.value))
    # Each is surely in the pool until the order that got it is sent.
    unclaimed = [(add, ordered.get(add.value["id"], inf)) for add in added if not retired[add.value["id"]]]
    yield from (f"{kind} {name} was booked {times} times"
                for name, times in Counter(booking[kind]["id"] for booking, _ in bookings).items() if times > 1)
    for booking, take in bookings:
        add, order = known.get(booking[kind]["id"]), orders.get(booking["id"])
        if not add or add.value != booking[kind] or not _fits(kind, booking["order"], add.value):
            yield f"{take} has a {kind} that does not fit or was never added: {add}"
        elif order:
            if any(add.precedes(retire) and retire.precedes(order) for retire in retired[add.value["id"]]):
                yield f"{take} has a truck that was retired"
            for older in (other for other, until in unclaimed if take.answered < until):
                if older.seq < add.seq and _fits(kind, order.value, older.value):
                    yield f"{take} got {add} and not the older {older}"
                    break


def judge_rest(ops: list[Op], held: dict[str, int]) -> Iterator[str]:
    retired = grouped(completed(ops, "retire"), lambda op: str(op.value))
    for kind in "truck", "crane":
        booked = {booking[kind]["id"] for booking, _ in _bookings(ops)}
        free = [add for add in completed(ops, kind) if add.value["id"] not in booked]
        least = sum(all(retire.precedes(add) for retire in retired[add.value["id"]]) for add in free)
        most = sum(not any(add.precedes(retire) for retire in retired[add.value["id"]]) for add in free)
        count = held[f"{kind}->{kind}Got"]
        if not least <= count <= most:
            yield f"the pool has {count} of kind {kind}, and should have from {least} to {most}"


HAUL = Play(
    "haul", "order, truck, retire, crane, work, result, done, cancel, unbooked, stopped",
    'cancellablebag<"value.key", CAPACITY>(order, ask, cancel, unbooked) '
    'pool<"value.id", "b.n >= a.n", 100000>(truck, retire, ask, truckGot) '
    'pool<"value.id", "b.n % 3 == a.n % 3", 100000>(crane, never, ask, craneGot) '
    '''binop<"{'truck': a, 'crane': b}">(truckGot, craneGot, both) '''
    '''binop<"{'id': a.id, 'key': a.key, 'order': a, 'truck': b.truck, 'crane': b.crane}">(ask, both, booked) '''
    f'cancellablejobs<"value.key", "{LEASE_S}s", {TRIES}, CAPACITY>(booked, work, result, done, done, cancel, stopped)',
    ["order truck retire crane ask cancel", "work", "result", "done", "unbooked", "stopped"],
    cast, judge, judge_rest=judge_rest, never_empty=True)
