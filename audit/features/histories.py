"""Compares what `history` tells with what the clients saw."""

from collections import Counter
from itertools import pairwise

from blackbox.wire import now

from .lines import Scene
from .record import FLEETING, Json, Op
from .stage import Play

KEY = "id"


async def _steps(scene: Scene, play: Play, query: Json) -> list[Json]:
    steps: list[Json] = []
    request = {"connector": play.name, "limit": scene.random.choice([300, 1000])} | query
    while True:
        page = await scene.must("history", request, 30)
        steps += page["steps"]
        if not page.get("next"):
            return steps
        request["after"] = page["next"]


def _must_be_kept(play: Play, op: Op) -> bool:
    return op.sent > now() - play.history_s or play.history_s > 3600


async def look_up(scene: Scene, play: Play) -> None:
    """An answer has every step that a client has heard of, whether it is sought by its id or by a key."""
    recent = [op for op in scene.ops[-3000:] if op.name == play.name and op.step]
    if recent and play.history_s:
        op = scene.random.choice([recent[-1], scene.random.choice(recent)])
        by_key = isinstance(op.value, dict) and KEY in op.value and scene.random.random() < 0.5
        query = {"key": op.value[KEY]} if by_key else {"step": op.step}
        found = [each for step in await _steps(scene, play, query) if step["step"] == op.step
                 for each in step["operations"] if each["port"] == f"{op.connector}/{op.port}"]
        if [(each["client"], each["seq"], each["value"]) for each in found] != [(op.client, op.seq, op.value)]:
            if found or _must_be_kept(play, op):
                scene.report("history", f"{query} gives {str(found)[:300]} for {op}")


async def compare(scene: Scene, play: Play) -> int:
    """Once the clients have stopped. Gives the number of steps."""
    steps = await _steps(scene, play, {})
    seen = {(op.step, f"{op.connector}/{op.port}", op.client, op.seq): op for op in scene.ops
            if op.name == play.name and op.step}
    told = {(step["step"], each["port"], each.get("client"), each.get("seq")): each for step in steps
            for each in step["operations"] if each["op"] != "aside"}
    problems = [f"{step} is listed {times} times" for step, times in Counter(s["step"] for s in steps).items()
                if times > 1]
    problems += [f"{second['step']} is listed after a later step" for first, second in pairwise(steps)
                 if second["at"] < first["at"]]
    problems += [f"it lacks {op}" for key, op in seen.items() if key not in told and _must_be_kept(play, op)]
    problems += [f"no client saw {key}" for key in told if key not in seen and not key[2].startswith(FLEETING)]
    problems += [f"it has another value for {op}: {str(told[key])[:300]}" for key, op in seen.items()
                 if key in told and (told[key]["op"], told[key]["value"]) != (op.op, op.value)]
    numbers: dict[tuple[str, str], int] = {}
    for _, port, client, seq in told:
        if seq < numbers.get((port, client), 0):
            problems.append(f"{client}#{seq} at {port} is listed after #{numbers[port, client]}")
        numbers[port, client] = seq
    for problem in problems[:5]:
        scene.report("history", f"{play.name}, one of {len(problems)}: {problem}")
    return len(steps)
