"""A partitioned join whose groups fill, come late or are cancelled."""

from collections.abc import Iterator

from .record import Op, completed
from .rules import by_id, cancels_answered, cancels_in_time, cancels_of, exactly_once
from .stage import Play, Stage

WAIT_S = 3


def cast(stage: Stage) -> None:
    for port, way in ("x", "http"), ("x", "python"), ("y", "java"), ("y", "typescript"):
        stage.write(port, f"writer-{way}", stage.item, way)
    stage.write("cancel", "desk", lambda: stage.item()["key"], "java", most=2)
    for port, way in ("out", "http"), ("out", "typescript"), ("late", "java"), ("cancelled", "python"):
        stage.read(port, f"reader-{way}", way, away_s=1)


def judge(ops: list[Op]) -> Iterator[str]:
    puts = completed(ops, "x y")
    known, cancels = by_id(puts), cancels_of(ops, "cancelled")
    yield from exactly_once(puts, [(item, op) for op in completed(ops, "out late cancelled")
                                   for item in op.value["items"] if item])
    yield from cancels_answered(ops, "cancelled")
    yield from cancels_in_time(puts, ops, "cancelled")
    for group in completed(ops, "out late"):
        members = [known.get(item["id"]) if item else None for item in group.value["items"]]
        present = [put for put in members if put]
        if len(present) != (2 if group.port == "out" else 1) or any(
                put and (put.port, put.value["key"]) != (port, group.value["key"]) for port, put in zip("xy", members)):
            yield f"{group} is no group of its port"
            continue
        first, last = min(present, key=lambda put: put.answered), max(present, key=lambda put: put.sent)
        closed = last.sent if group.port == "out" else first.sent + WAIT_S
        if group.answered < closed:
            yield f"{group} came early"
        for cancel, _ in cancels.get(group.value["key"], []):
            if first.precedes(cancel) and cancel.answered < closed:
                yield f"{cancel} missed the open group of {first}, which left as {group}"


PAIRS = Play("pairs", "x, y, out, late, cancel, cancelled",
             f'cancellablejoin<"value.key", "{WAIT_S}s", CAPACITY>(x, y, out, late, cancel, cancelled)',
             ["x", "y", "out", "late", "cancel", "cancelled"], cast, judge, partitions=3)
