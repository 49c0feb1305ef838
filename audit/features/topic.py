"""Stamped items in a partitioned log, with subscribers that stay, seek, filter, and come and go."""

from collections.abc import Iterator
from itertools import pairwise
from uuid import uuid4

from blackbox.wire import now

from .record import FLEETING, Op, completed, grouped
from .rules import exactly_once, in_order, true_stamps
from .stage import Play, Stage

KEPT_S = 6
WAYS = "http", "python", "typescript", "java"


def cast(stage: Stage) -> None:
    for way in WAYS:
        stage.write("in", f"writer-{way}", stage.item, way)
        stage.read("out", f"steady-{way}", way, away_s=4)
    for connector in stage.play.connectors:
        stage.feeders += [_seek(stage, connector), _visit(stage, connector)]


async def _seek(stage: Stage, connector: str) -> None:
    random = stage.scene.random
    line = stage.line(connector, "out", "seeker")
    offset = 0
    while stage.feeding:
        to = random.choice(["oldest", "newest", max(0, offset - random.randrange(300))])
        reply = await line.seek(to, random.choice([1, 2, 7]))
        if reply.status == 410 and isinstance(to, int):
            gone = [op for op in stage.scene.ops if op.connector == connector and op.op == "take" and op.step
                    and op.value["offset"] == reply.fields["oldest"] - 1]
            put = next((op for op in stage.scene.ops if gone and op.value == gone[0].value["value"]["value"]), None)
            if reply.fields["oldest"] <= to or put and now() < put.sent + KEPT_S:
                stage.scene.report("topic", f"a seek to {to} got {reply.fields} at {now():.3f}, after {put}")
        elif reply.status != 200 or isinstance(to, int) and reply.fields["offset"] != to:
            stage.scene.report("topic", f"a seek to {to} at {connector} got {reply.status} {reply.fields}")
        else:
            for _ in range(random.randint(1, 6)):
                offset = max([offset, *(op.value["offset"] for op in await line.take(10) if op.step)])
        await stage.rest(0.3)


async def _visit(stage: Stage, connector: str) -> None:
    while stage.feeding:
        line = stage.line(connector, "out", f"{FLEETING}-{uuid4().hex[:8]}")
        for _ in range(3):
            await line.take(10)
        await line.forget()
        await stage.rest(2)


def judge(ops: list[Op]) -> Iterator[str]:
    puts, takes = completed(ops, "in"), completed(ops, "out")
    log = {take.value["offset"]: take for take in takes}
    yield from (f"{take} differs from {log[take.value['offset']]}" for take in takes
                if take.value != log[take.value["offset"]].value)
    if sorted(log) != list(range(len(log))):
        yield f"nobody got the offsets {sorted(set(range(max(log))) - set(log))[:20]}"
        return
    entries = [log[offset] for offset in sorted(log)]
    items = [(take.value["value"]["value"], take) for take in entries]
    yield from exactly_once(puts, items)
    yield from in_order(puts, items)
    yield from true_stamps(puts, [(take.value["value"], take) for take in entries])
    yield from (f"time goes back from {first} to {second}" for first, second in pairwise(entries)
                if second.value["at"] < first.value["at"])
    for (client, _), read in grouped(takes, lambda op: (op.client, op.seek.get("at"))).items():
        got = [take.value["offset"] for take in read]
        start, modulus = read[0].seek.get("offset", got[0]), read[0].seek.get("modulus", 1)
        due = [offset for offset in range(start, len(log)) if items[offset][0]["n"] % modulus == 0]
        if got != (due if client.startswith("steady") else due[:len(got)]):
            at = next((index for index, pair in enumerate(zip(got, due)) if pair[0] != pair[1]), len(got) - 1)
            yield f"{read[at]} after the seek {read[0].seek}: got {got[at:at + 5]}, where {due[at:at + 5]} were due"


TOPIC = Play("topic", "in, out",
             f'stamp(in, stamped) fifo<40>(stamped, queued) log<"{KEPT_S}s", CAPACITY>(queued, out)',
             ["in stamped", "queued", "out"], cast, judge, partitions=3, never_empty=True)
