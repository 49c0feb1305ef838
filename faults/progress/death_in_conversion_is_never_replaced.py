#!/usr/bin/env python3
"""A server that dies as five copies become three is replaced like any other, and the conversion ends.

A queue has a backlog on disk. One of the three servers that its shard is to keep dies for good just as `copies 3`
is given. After `--replace-after`, the shard has three live copies, so it outlives the death of a second server.
With --control the first server dies just after the conversion. With --before it dies just before the command.
With --empty the queue has no backlog."""

from harness.backlogs import QUEUE, fill
from harness.cluster import Cluster, Json, Result, Verdict, options, require, run, say, until


class Five(Cluster):
    def up(self, *args: object) -> Result:
        return super().up(*args, *(["--copies", 5, "--server-option=--replace-after=5s"] if args else []))


def case() -> Verdict:
    chosen = options(control=False, empty=False, before=False)
    with Five(5, "384m") as c:
        c.await_health()
        # Site c has one server, s3, which the spread over sites therefore keeps.
        victim = 2
        c.deploy("q", QUEUE, c.site_of(0))
        fill(c, "q/in", range(3 if chosen.empty else 300), 100_000)
        leader, number = c.leader("q"), c.fragment("q")["shard"]

        def shard() -> Json:
            return next((row for row in c.call("status", {}, leader).body.get("shards", []) if row["id"] == number), {})

        def is_whole() -> bool:
            row = shard()
            return len(row.get("copies", [])) == 3 and "s3" not in row["copies"] and not row.get("waitingFor")

        if chosen.before:
            c.stop(victim, "kill")
        c.call("copies", {"copies": 3}, leader).check()
        if chosen.control:
            require(until(lambda: c.call("copies", {}, leader).body.get("converting") == 0, 60), "no conversion")
        if not chosen.before:
            c.stop(victim, "kill")
        replaced = until(is_whole, 45, 1)
        say(shard(), c.cli("copies").text, sep="\n")
        c.stop(c.leader("q"), "kill")
        via = next(server for server in range(5) if c.alive(server))
        served = until(lambda: c.put("q/in", "late", 1, "x", via, timeoutMs=2000).ok, 20, 1)
        say(c.cli("status").text)
        return replaced and served, f"replaced within 45 s: {replaced}; serves after a second death: {served}"


if __name__ == "__main__":
    run(case)
