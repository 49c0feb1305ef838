#!/usr/bin/env python3
"""One empty disk of three loses nothing, also after a crash during an upgrade from 0.2.0.

A queue holds acknowledged items, and all three copies have them. The servers are stopped and upgraded. Two crash
just after the first vote for the queue's shard, and start again with their disks intact. As soon as they have heard
from their leader, that one loses its disk. Every item must still come. With `--control` they crash 5 s after the vote,
and with `--keep-disk` the leader only crashes. `--old` names the earlier release's bin/tidelock.
"""

import json
import shutil
import subprocess
import time
from pathlib import Path

from harness import cluster as library
from harness.cluster import Verdict, options, require, run, say, spawn, until
from harness.sites import Sites

ITEMS = 10


def case() -> Verdict:
    args = options(old="", rtt=100, control=False, keep_disk=False, wait=0.0, recover=False)
    require(args.old, "give --old")
    new, library.TIDELOCK = library.TIDELOCK, Path(args.old).absolute()
    with Sites("--rtt", ",".join(f"{pair}={args.rtt}ms" for pair in ("a-b", "a-c", "b-c"))) as c:
        c.deploy("q", library.QUEUE, c.site_of(0))
        for seq in range(1, ITEMS + 1):
            c.put("q/in", "writer", seq, seq).check()
        c.await_health()
        shard = f"shard-{c.fragment('q')['shard']}"
        lines = [Path(f"/proc/{server.pid}/cmdline").read_text().split("\0")[:-1] for server in c.servers]
        for index in range(3):
            c.fail("terminate", index)
        require(until(lambda: all(map(c._gone, range(3))), 30), "the servers did not stop")
        library.TIDELOCK = new

        def launch(index: int) -> None:
            with open(c.servers[index].log, "a") as log:
                words = lines[index][lines[index].index("server") :]
                c._children.append(child := spawn(*words, heap=c.heap, stdout=log, stderr=subprocess.STDOUT))
            state = json.loads((c.dir / "cluster.json").read_text())
            state["servers"][index]["pid"] = child.pid
            (c.dir / "cluster.json").write_text(json.dumps(state))
            c.reload()

        def vote(index: int) -> bytes:
            return (c.servers[index].data / "groups" / shard / "vote").read_bytes()

        def has_set_aside(index: int) -> bool:
            return (c.servers[index].data / "groups" / shard / "damaged").exists()

        before = [vote(index) for index in range(3)]
        for index in range(3):
            launch(index)
        require(until(lambda: any(vote(i) != before[i] for i in range(3)), 40, 0.002), "no election")
        leader = next(i for i in range(3) if vote(i) != before[i])
        followers = c.others(leader)
        require(until(lambda: any(vote(i) != before[i] for i in followers), 10, 0.002), "no vote")
        time.sleep(5 if args.control else args.rtt / 2000)
        for index in followers:
            c.fail("kill", index)
        require(until(lambda: all(map(c._gone, followers)), 10, 0.02), "the followers did not stop")
        for index in followers:
            launch(index)
        until(lambda: all(map(has_set_aside, followers)), 15, 0.002)
        say("copies that have set their records aside:", sum(map(has_set_aside, followers)))
        time.sleep(args.wait)
        c.stop(leader, "kill")
        if not args.keep_disk:
            shutil.rmtree(c.servers[leader].data)
        launch(leader)
        items, last = c.drain("q/out", followers[0], patience=20)
        if len(items) < ITEMS:
            say(last)
            say(c.cli("status").text)
        if args.recover:
            for number in 0, shard.removeprefix("shard-"):
                say(c.cli("recover", "--shard", number, "--from", c.servers[followers[0]].id, "--yes").text)
            say("after recover:", c.drain("q/out", followers[0], patience=10))
    return items == list(range(1, ITEMS + 1)), f"{len(items)} of {ITEMS} acknowledged items came"


run(case)
