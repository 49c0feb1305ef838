#!/usr/bin/env python3
"""A cluster that release 0.2.0 left in a crash loop starts on the same heaps, and its items can be taken.

`--release` is the folder of that release, built. Its servers die of `--cause`, and again when they are started.
`--pack FILE` also packs their folders, which is how the sample of CrashLoopTest was made.
"""

import os
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from harness import cluster
from harness.cluster import Cluster, Verdict, options, require, run, say, until
from harness.port_stream import Stream, connect, takes


def copies(c: Cluster) -> None:
    each = "fifo1(in, a[i]) transformer<\"{'document': value}\">(a[i], b[i]) fifo1(b[i], out[i])"
    c.deploy("fan", f"(in, out[1..700]) {{ for i = 1..700 {{ {each} }} }}", c.site_of(0))
    c.put("fan/in", "writer", 1, "x" * 900_000, timeoutMs=5000)


def saved_takes(c: Cluster) -> None:
    c.deploy("news", "(in, out[1..200]) { for i = 1..200 lossy(in, out[i]) }", c.site_of(0))
    channel = connect(c.servers[c.leader("news")].address)
    for n in range(1, 201):
        if not c.dead():
            Stream(channel, f"news/out[{n}]", "reader").send(takes(1, 32_768, timeout_ms=3_600_000))
            time.sleep(0.1)


def wide(c: Cluster) -> None:
    for n in range(8):
        if not c.dead():
            c.try_deploy(f"wide{n}", "(in[1..8000], out[1..8000]) { for i = 1..8000 fifo<100>(in[i], out[i]) }")


def patterns(c: Cluster) -> None:
    text = "'a'.matches('a{490}')||" * 170
    for n in range(9):
        filters = " ".join(f'filter<"{text}value=={10 * n + i}">(in[{i}], out[{i}])' for i in range(1, 11))
        if not c.dead():
            c.try_deploy(f"sieve{n}", f"(in[1..10], out[1..10]) {{ {filters} }}", "--force", rules=c.site_of(0))


def case() -> Verdict:
    causes = {cause.__name__: cause for cause in (copies, saved_takes, wide, patterns)}
    args = options(release="", cause=tuple(causes), heap="256m", pack="")
    require(args.release, "--release is needed")
    today, cluster.TIDELOCK = cluster.TIDELOCK, Path(args.release, "bin/tidelock")
    os.environ["TIDELOCK_NO_BUILD"] = "1"
    with Cluster(heap=args.heap) as c:
        queues = [c.queue_on(server) for server in range(3)]
        for queue in queues:
            c.put(f"{queue}/in", "neighbour", 1, "precious").check()
        causes[args.cause](c)
        require(until(c.dead, 60), "no server of the release died")
        c.kill_everything()
        if args.pack:
            folders = [server.data.name for server in c.servers]
            packing = ["--owner=0", "--group=0", "--sort=name", "-I", "xz -9 -T1"]
            subprocess.run(["tar", *packing, "-C", c.dir, "-cf", args.pack, *folders], check=True)
        c.start_up()
        time.sleep(5)
        with suppress(ValueError):
            c.reload()
        require(until(c.dead, 60), "no server of the release died again")
        c.explain_deaths()
        c.kill_everything()

        cluster.TIDELOCK = today
        say("up:", c.up().last_line)
        time.sleep(15)
        items = [item for queue in queues for item in c.drain(f"{queue}/out")[0]]
        c.explain_deaths()
        dead = c.dead()
    return not dead and items == ["precious"] * 3, f"{dead} servers died; {len(items)} of 3 items were taken"


if __name__ == "__main__":
    run(case)
