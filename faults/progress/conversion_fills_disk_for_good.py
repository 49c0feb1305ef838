#!/usr/bin/env python3
"""`copies 5` is refused if a disk has no room for a backlog, or else `copies 3` takes it back. Needs root.

Five servers keep three copies. A queue holds 400 MB, and a server that has no copy of it has less than that free.
In the end no shard may be converting, and a second queue on that server must take 20 MB. With --control its disk
has room."""

from harness.backlogs import QUEUE, fill, item
from harness.cluster import Cluster, Verdict, options, run, say, until
from harness.volumes import own_volume, system


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(5, "384m") as c:
        c.await_health()
        c.deploy("q", QUEUE)
        c.cli("move", "q", "--to", "s1").check()
        shards = c.call("status", {}).check().body["shards"]
        copies = next(row["copies"] for row in shards if row["id"] == c.fragment("q")["shard"])
        small = next(index for index, server in enumerate(c.servers) if server.id not in copies)

        def converted() -> bool:
            return c.call("copies", {}).body.get("converting") == 0

        with own_volume(c, small, 2000 if control else 800) as volume:
            system("fallocate", "--length", "300M", volume / "other-program")
            c.deploy("r", QUEUE)
            c.cli("move", "r", "--to", c.servers[small].id).check()
            fill(c, "q/in", range(4000), 100_000)
            say(c.call("copies", {"copies": 5}), "converted:", until(converted, 30))
            c.call("copies", {"copies": 3}).check()
            back = until(converted, 45) and until(c.healthy, 15)
            say(c.cli("status").text)
            puts = 0
            while puts < 200 and c.put("r/in", "w", puts + 1, item(puts, 100_000), done=puts, timeoutMs=10_000).ok:
                puts += 1
            return back and puts == 200, f"back on three copies: {back}; the neighbour took {puts} of 200 puts"


if __name__ == "__main__":
    run(case)
