"""Workers that succeed, fail, dawdle and vanish, and the rules of `jobs`."""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import Any
from uuid import uuid4

from .record import Json, Op, completed, grouped
from .stage import Stage

LEASE_S = 2
TRIES = 3


def hire(stage: Stage, name: str) -> None:
    random = stage.scene.random
    lines = {connector: stage.line(connector, "result", name) for connector in stage.play.connectors}

    def results(ticket: str) -> list[Json]:
        value: Json = {"ticket": ticket, "value": uuid4().hex[:12]}
        error: Json = {"ticket": ticket, "error": "no", "retryMs": random.choice([0, 300])}
        extend: Json = {"ticket": ticket, "extend": True}
        ways: list[list[Json]] = [[value], [error], [], [extend, value], [error, value], [value, error]]
        return random.choices(ways, [70, 15, 2 * stage.feeding, 5, 4, 4])[0]

    async def work(jobs: list[Op]) -> None:
        if values := [result for job in jobs for result in results(job.value["ticket"])]:
            await lines[jobs[0].connector].put(values)

    stage.read("work", name, most=6, handle=work)


def judge_jobs(ops: list[Op], ends: list[tuple[Json, Op]], id_of: Callable[[Any], str]) -> Iterator[str]:
    """`ends` has what left by `out` and `failed`."""
    attempts = grouped(completed(ops, "work"), lambda op: id_of(op.value["job"]))
    results = grouped(completed(ops, "result"), lambda op: str(op.value["ticket"]))

    def verdict(attempt: Op) -> Json:
        return next((op.value for op in results[attempt.value["ticket"]] if "extend" not in op.value), {})

    for given in attempts.values():
        given.sort(key=lambda op: int(op.value["attempt"]))
        if [op.value["attempt"] for op in given] != list(range(1, min(len(given), TRIES) + 1)):
            yield f"a job's attempts are {given}"
        for first, second in pairwise(given):
            errors = [op for op in results[first.value["ticket"]] if "error" in op.value and not second.precedes(op)]
            due = min([first.sent + LEASE_S, *(op.sent + op.value["retryMs"] / 1000 for op in errors)])
            if second.answered < due:
                yield f"{second} came early after {first}"
            if any("value" in op.value and op.answered < first.sent + LEASE_S and op.value == verdict(first)
                   for op in results[first.value["ticket"]]):
                yield f"{second} came though {first} had its result in time"
    for end, take in ends:
        given = attempts[id_of(end["job"])]
        if "errors" in end and not len(end["errors"]) == len(given) == TRIES:
            yield f"{take} failed after {given}"
        if "errors" not in end and not (given and verdict(given[-1]).get("value") == end["value"]):
            yield f"{take} is not the result of its last attempt: {given}"
