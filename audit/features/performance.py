"""Runs the plays on one cluster until they are dry, and judges the record."""

import asyncio
from collections.abc import Awaitable, Iterator
from dataclasses import replace

from blackbox.cluster import Stuck
from blackbox.wire import now

from . import histories
from .libraries import Puppet
from .lines import PATIENCE_S, Scene
from .record import FLEETING, Op, grouped
from .stage import Play, Stage
from .upkeep import Backup

DRY_S = 9  # Longer than any play's timer.


async def perform(scene: Scene, plays: list[Play], puppets: dict[str, Puppet], meanwhile: Awaitable[None]) -> None:
    stages = [Stage(scene, play, puppets) for play in plays]
    for stage in stages:
        stage.play.cast(stage)
    async with asyncio.TaskGroup() as group:
        feeders = [group.create_task(feeder) for stage in stages for feeder in stage.feeders]
        for server in (server for stage in stages for server in stage.servers):
            group.create_task(server)
        await meanwhile
        for stage in stages:
            stage.feeding = False
        await asyncio.gather(*feeders)
        await asyncio.gather(*map(_run_dry, stages))
    await scene.cluster.require_intact()


async def _run_dry(stage: Stage) -> None:
    for close in stage.closing:
        await close()
    stage.last_item = began = now()
    while min(stage.in_vain.values()) < stage.last_item + DRY_S:
        if now() > began + 2 * PATIENCE_S:
            raise Stuck(f"the readers of {stage.play.name} never ran dry")
        await asyncio.sleep(0.2)
    stage.serving = False


async def judge(scene: Scene, plays: list[Play]) -> None:
    for step, ops in grouped((op for op in scene.ops if op.step), lambda op: op.step).items():
        if len({op.connector for op in ops}) > 1:
            scene.report("step-ids", f"step {step} is {ops}")
    for play in plays:
        ops = [op for op in scene.ops if op.name == play.name]
        problems = [*_judge_common(play, ops)]
        for connector in play.connectors:
            own = [op for op in ops if op.connector == connector]
            problems += play.judge(own)
            if play.judge_rest:
                buffers = (await scene.must("inspect", {"connector": connector}))["buffers"]
                problems += play.judge_rest(own, {buffer["name"]: buffer["fill"] for buffer in buffers})
        for problem in problems[:5]:
            scene.report(play.name, f"one of {len(problems)}: {problem}")
        recorded = await histories.compare(scene, play) if play.history_s else 0
        caught = [] if problems else [any(play.judge(planted)) for planted in _plant_errors(scene, play)]
        if not all(caught):
            scene.report("audit", f"{play.name}'s rules missed a planted error: {caught}")
        print(f"  {play.name}: {sum(bool(op.step) for op in ops)} completed, {sum(not op.step for op in ops)} refused, "
              f"{recorded} steps in its history; {sum(caught)} of {len(caught)} planted errors caught", flush=True)


def _judge_common(play: Play, ops: list[Op]) -> Iterator[str]:
    for op in ops:
        if not op.step and op.reason != "timeout" and not (op.port == "result" and op.reason == "cancelled"):
            yield f"{op} has no cause to be refused"
        if op.op == "put" and op.port != "result":
            key = op.client if not play.key else op.value if isinstance(op.value, str) else op.value[play.key]
            if op.connector != play.connector_of(key):
                yield f"{op} is in the wrong partition"


def _plant_errors(scene: Scene, play: Play) -> Iterator[list[Op]]:
    """An item that was refused and still came, one that was lost, and one that was altered."""
    connector = max(play.connectors, key=lambda each: sum(op.connector == each for op in scene.ops))
    ops = [op for op in scene.ops if op.connector == connector]
    if puts := [op for op in ops if op.step and op.port == play.ports.partition(",")[0]]:
        put = scene.random.choice(puts)
        others = [op for op in ops if op is not put]
        yield [*others, replace(put, step=None)]
        yield [*ops, replace(put, client="planted", step="planted", value=put.value | {"id": "planted"})]
        yield [*others, replace(put, value=put.value | {"pad": "planted"})]


async def inherit(scene: Scene, ops: list[Op], backup: Backup) -> None:
    """Gives the restored cluster's scene the operations that it has, which must be those of one instant."""
    had, lacked = [], []
    for (connector, port, client), own in grouped(ops, lambda op: op.line).items():
        if not client.startswith(FLEETING):
            known = await scene.must("resume", {"port": f"{connector}/{port}", "client": client, "peek": True})
            had += [op for op in own if op.seq < known["nextSeq"]]
            lacked += [op for op in own if op.seq >= known["nextSeq"] and op.step]
            steps = {op.seq: op.step for op in own}
            for kept in known["kept"]:
                if steps.get(kept["seq"]) != kept.get("step"):
                    scene.report("backup", f"{client} at {connector}/{port} has another outcome: {str(kept)[:300]}")
    scene.ops += had
    latest = max((op for op in had if op.step), key=lambda op: op.sent, default=None)
    earliest = min(lacked, key=lambda op: op.answered, default=None)
    if max(latest.sent if latest else 0, backup.began) > min(earliest.answered if earliest else now(), backup.ended):
        scene.report("backup", f"no instant of {backup} is after {latest} and before {earliest}")
    if halved := {op.step for op in had} & {op.step for op in lacked}:
        scene.report("backup", f"it has parts of the steps {halved}")
