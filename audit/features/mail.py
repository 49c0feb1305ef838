"""Mailboxes: replies to stamped jobs, and letters at a limit of bytes with a short history."""

from collections.abc import Callable, Iterator
from typing import Any

from .record import Json, Op, completed, grouped
from .rules import Delivery, by_id, exactly_once, in_order, true_stamps
from .stage import Play, Stage
from .topic import WAYS
from .work import LEASE_S, TRIES, hire, judge_jobs

WAIT_S = 5
PLACES = 12


def _judge_mailbox(puts: list[Op], got: list[Delivery], unclaimed: list[Delivery],
                   owner: Callable[[Op], str]) -> Iterator[str]:
    yield from exactly_once(puts, got + unclaimed)
    known = by_id(puts)
    yield from (f"{take} is for another name" for item, take in got
                if item["id"] in known and owner(known[item["id"]]) != take.client)
    for name in {take.client for _, take in got}:
        yield from in_order(puts, [(item, take) for item, take in got if take.client == name])
    left = {item["id"]: take for item, take in got + unclaimed}
    by_owner = grouped(puts, owner)
    for item, take in unclaimed:
        if (put := known.get(item["id"])) and take.answered < put.sent + WAIT_S:
            others = [other for other in by_owner[owner(put)] if other is not put and not take.precedes(other)
                      and not left.get(other.value["id"], take).precedes(put)]
            if len(others) < PLACES:
                yield f"{take} came early, with at most {len(others)} other items for its name"


def cast_calls(stage: Stage) -> None:
    for way in WAYS:
        stage.write("ask", f"firm-{way}", stage.item, way, most=3, pause_s=0.6)
        stage.read("reply", f"firm-{way}", way, most=5, away_s=4)
    stage.write("ask", "firm-absent", stage.item, most=3, pause_s=1)
    stage.read("unclaimed", "clerk")
    for index in range(2):
        hire(stage, f"worker-{index}")


def judge_calls(ops: list[Op]) -> Iterator[str]:
    puts, ends = completed(ops, "ask"), completed(ops, "reply unclaimed")
    got, unclaimed = ([(op.value["job"]["value"], op) for op in ends if op.port == port]
                      for port in ("reply", "unclaimed"))
    yield from _judge_mailbox(puts, got, unclaimed, lambda put: put.client)
    yield from true_stamps(puts, [(op.value["job"], op) for op in ends])
    yield from judge_jobs(ops, [(op.value, op) for op in ends], lambda job: str(job["value"]["id"]))


def cast_letters(stage: Stage) -> None:
    def letter() -> Json:
        names: list[Any] = [*WAYS, *WAYS, "absent", 7]
        return stage.item() | {"to": stage.scene.random.choice(names)}

    for way in WAYS:
        stage.write("in", f"writer-{way}", letter, way)
        stage.read("out", way, way, most=5, away_s=4)
    stage.read("unclaimed", "clerk", away_s=3)
    stage.read("dead-letter", "clerk", away_s=3)


def judge_letters(ops: list[Op]) -> Iterator[str]:
    puts = completed(ops, "in")
    got, unclaimed, dead = ([(op.value, op) for op in completed(ops, port)]
                            for port in ("out", "unclaimed", "dead-letter"))
    yield from exactly_once([put for put in puts if put.value["to"] == 7], dead)
    yield from _judge_mailbox([put for put in puts if put.value["to"] != 7], got, unclaimed,
                              lambda put: str(put.value["to"]))


CALLS = Play("calls", "ask, work, result, reply, unclaimed",
             f'stamp(ask, asked) jobs<"value.client", "{LEASE_S}s", {TRIES}, CAPACITY>(asked, work, result, ended, '
             f'ended) mailbox<"value.job.client", "{WAIT_S}s", {PLACES}>(ended, reply, unclaimed)',
             ["ask asked", "work", "result", "ended", "reply", "unclaimed"], cast_calls, judge_calls,
             partitions=2, key="")
LETTERS = Play("letters", "in, out, unclaimed",
               f'fifo<CAPACITY>(in, queued) mailbox<"value.to", "{WAIT_S}s", {PLACES}>(queued, out, unclaimed)',
               ["in", "queued", "out", "unclaimed"], cast_letters, judge_letters, history_s=8, max_bytes=600_000)
