"""Regions that placement cuts: a ring, which becomes a mesh, and a fast stream, whose puts go on ballots."""

from collections.abc import Iterator

from .record import Op, completed, grouped
from .rules import exactly_once, in_order, whole_steps
from .stage import Play, Stage


def cast_ring(stage: Stage) -> None:
    for port, way in ("p", "http"), ("p", "java"), ("q", "python"), ("q", "typescript"):
        stage.write(port, f"writer-{way}", stage.item, way)
    for port, way in ("x", "http"), ("y", "java"), ("y", "http"), ("x", "typescript"), ("copy", "python"):
        stage.read(port, f"reader-{way}", way, most=5)


def judge_ring(ops: list[Op]) -> Iterator[str]:
    yield from whole_steps(ops, "p x", "p y", "q x", "q y", "copy")
    for members in grouped(completed(ops, "p q x y"), lambda op: op.step).values():
        if any(op.value != members[0].value for op in members):
            yield f"a step has two items: {members}"
    copies = [(op.value, op) for op in completed(ops, "copy")]
    yield from exactly_once(completed(ops, "p"), copies)
    yield from in_order(completed(ops, "p"), copies)


def cast_stream(stage: Stage) -> None:
    for way in "java", "typescript":
        stage.write("in", f"writer-{way}", stage.item, way, most=40, pause_s=0.05)
    stage.read("out", "reader", "java", most=300)
    stage.read("mirror", "reader", most=300)


def judge_stream(ops: list[Op]) -> Iterator[str]:
    yield from whole_steps(ops, "in", "out", "mirror")
    for port, puts in (("mirror", completed(ops, "in")),
                       ("out", [put for put in completed(ops, "in") if put.value["n"] < 80])):
        items = [(op.value, op) for op in completed(ops, port)]
        yield from exactly_once(puts, items)
        yield from in_order(puts, items)


RING = Play("ring", "p, q, x, y, copy",
            "xrouter(p, px, py) xrouter(q, qx, qy) sync(px, x) sync(qx, x) sync(py, y) sync(qy, y) "
            "fifo<CAPACITY>(p, copy)",
            ["p px py", "q qx qy", "x", "y", "copy"], cast_ring, judge_ring, partitions=2)
STREAM = Play("stream", "in, out, mirror",
              'sync(in, far) filter<"value.n < 80">(far, small) fifo<CAPACITY>(small, out) bag<CAPACITY>(far, mirror)',
              ["in", "far small", "out", "mirror"], cast_stream, judge_stream, history_s=0)
