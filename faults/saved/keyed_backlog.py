#!/usr/bin/env python3
"""A `delay`, a `join` and a `jobs` hold far more than the servers' heaps. The jobs of one key come
first, and work is found behind them. All of it outlives a move, a change, a crash of every server and a backup."""

import json
import random
from collections.abc import Iterable

from harness.cluster import Cluster, Json, Verdict, options, require, run, say, until

BODY = """(a, b, in[1..2], both, late, job, work, result, out, failed) {
  delay<"TIME", 1000000>(a, b)
  join<"value.n", "1h", 1000000>(in[1..2], both, late)
  jobs<"value.key", "1h", 3, 1000000>(job, work, result, out, failed)
}"""
BLOCKED, FREE, GROUPS = 25_000, 500, 10_000


def case() -> Verdict:
    args = options(bytes=8000)

    def item(number: int) -> Json:
        return {"n": number, "key": max(0, number - BLOCKED + 1), "load": f"{number:08}" * (args.bytes // 8)}

    def put(c: Cluster, port: str, values: Iterable[object]) -> None:
        with (feed := c.root / "feed.jsonl").open("w") as lines:
            lines.writelines(json.dumps(value) + "\n" for value in values)
        c.cli("put", f"all/{port}", feed=feed).check()

    def take(c: Cluster, port: str, count: int) -> list[Json]:
        result = c.cli("take", f"all/{port}", "--count", count, "--timeout", "30s")
        return [json.loads(line) for line in result.out.splitlines()]

    with Cluster(3, "256m") as old, Cluster(3, "256m") as new:
        old.deploy("all", BODY.replace("TIME", "1h"))
        put(old, "a", map(item, range(BLOCKED)))
        put(old, "job", map(item, range(BLOCKED + FREE)))
        put(old, "in[1]", map(item, range(GROUPS)))
        leases = take(old, "work", 1 + FREE)
        checks = {"work": [lease["job"] for lease in leases] == [item(0), *map(item, range(BLOCKED, BLOCKED + FREE))]}
        checks["wait"] = old.take("all/b", "early", 1, timeoutMs=0).status == 409
        say(old.cli("move", "all", "--to", old.servers[old.others(old.leader("all"))[0]].id).check().last_line)
        say(old.try_deploy("all", BODY.replace("TIME", "1s"), "--yes", rules=old.site_of(0)).check().text)
        old.kill_everything()
        require(until(lambda: old.dead() == old.size, 20), "a server lives on")
        old.up().check()
        old.cli("backup", old.root / "backup").check()
        new.cli("restore", old.root / "backup").check()
        put(new, "result", ({"ticket": lease["ticket"], "value": 0} for lease in leases))
        order = random.Random(1).sample(range(GROUPS), GROUPS)
        put(new, "in[2]", ({"n": number} for number in order))
        checks["out"] = [end["job"] for end in take(new, "out", len(leases))] == [lease["job"] for lease in leases]
        checks["next"] = [lease["job"] for lease in take(new, "work", 1)] == [item(1)]
        checks["both"] = take(new, "both", GROUPS) == [{"key": n, "items": [item(n), {"n": n}]} for n in order]
        checks["b"] = take(new, "b", BLOCKED) == list(map(item, range(BLOCKED)))
        checks["alive"] = old.dead() + new.dead() == 0
    return all(checks.values()), f"wrong: {[name for name, right in checks.items() if not right]}"


if __name__ == "__main__":
    run(case)
