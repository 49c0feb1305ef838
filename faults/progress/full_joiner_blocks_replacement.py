#!/usr/bin/env python3
"""A dead server's copy is made again on a server that has room for it, and costs that server's other shards nothing.
Needs root.

Six servers keep three copies. One of them has a volume of 800 MB, of which another program takes 300. A queue whose
copies are elsewhere holds 400 MB, and one of its servers dies. Two other servers have ample room. Meanwhile a
second queue, which has a copy on the small volume, must still take 20 MB. With --control the volume has 2,000 MB."""

from harness.backlogs import QUEUE, fill, item
from harness.cluster import Cluster, Json, Result, Verdict, options, require, run, say, until
from harness.volumes import own_volume, system


class Hasty(Cluster):
    def up(self, *args: object) -> Result:
        return super().up(*args, *(["--server-option=--replace-after=15s"] if args else []))


def case() -> Verdict:
    control = options(control=False).control
    with Hasty(6, "384m") as c:
        c.await_health()
        c.deploy("q", QUEUE)
        c.cli("move", "q", "--to", "s1").check()

        def shard(connector: str) -> Json:
            number = c.fragment(connector)["shard"]
            return next(row for row in c.call("status", {}).check().body["shards"] if row["id"] == number)

        # The other server of the victim's site is the first choice for its copy.
        victim = c.index(next(copy for copy in shard("q")["copies"] if copy in ("s3", "s6")))
        small = 7 - victim
        with own_volume(c, small, 2000 if control else 800) as volume:
            system("fallocate", "--length", "300M", volume / "other-program")
            c.deploy("r", QUEUE)
            c.cli("move", "r", "--to", c.servers[small].id).check()
            require(c.servers[small].id not in shard("q")["copies"], shard("q"))
            fill(c, "q/in", range(4000), 100_000)
            c.stop(victim, "kill")
            replaced = until(lambda: c.servers[victim].id not in shard("q")["copies"], 60, 1)
            say(c.cli("status").text)
            puts = 0
            while puts < 200 and c.put("r/in", "w", puts + 1, item(puts, 100_000), done=puts, timeoutMs=10_000).ok:
                puts += 1
            say(c.cli("why", "r/in").text)
            return replaced and puts == 200, f"replaced within 60 s: {replaced}; the neighbour took {puts} of 200 puts"


if __name__ == "__main__":
    run(case)
