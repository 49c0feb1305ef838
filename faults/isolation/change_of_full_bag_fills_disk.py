#!/usr/bin/env python3
"""Whatever fills a disk, servers restart, and takes and `undeploy --force` still work (decision 20). A change keeps
the items or the old connector runs on, and no connector stops another. Needs root.

One server has a volume of --disk MB. A `bag` is filled until the disk's reserve holds its writer back. The operator
then deploys it with one more place, which may be refused. With --way once, an empty queue then passes 300 MB, and
with --way twice there is a second such change. A neighbour's stored item must come out afterwards.
With --control the buffer is a `fifo`. With --release the servers are those built in that folder."""

import base64
import random
import shutil
from contextlib import ExitStack

from harness import services
from harness.cluster import QUEUE, Verdict, options, require, run, say, until
from harness.servers_by_hand import ByHand
from harness.upgrading import EarlierRelease
from harness.volumes import system


def item(seq: int) -> str:
    return base64.b64encode(random.Random(seq).randbytes(375_000)).decode()


def case() -> Verdict:
    args = options(way=("once", "twice"), disk=700, heap="3g", most=10_000, release="", no_change=False, control=False)
    kind = "fifo" if args.control else "bag"
    if args.release:
        EarlierRelease(args.release)
    with ByHand(heap=args.heap) as c, ExitStack() as stack:
        (volume := c.dir / "s1").mkdir()
        system("truncate", "-s", f"{args.disk}M", image := c.root / "volume.img")
        system("mkfs.ext4", "-q", "-m0", image)
        system("mount", "-o", "loop", image, volume)
        stack.callback(system, "umount", "--lazy", volume)
        (volume / "lost+found").rmdir()
        c.launch(0, [])
        require(c.becomes_healthy(1), "the server did not start")

        def free() -> int:
            return shutil.disk_usage(volume).free >> 20

        c.deploy("q", QUEUE)
        c.deploy("busy", QUEUE)
        c.put("q/in", "writer", 1, "x").check()
        c.deploy("store", f"(in, out) {{ {kind}<1000000>(in, out) }}")
        saved = 0
        while saved < 2 * args.most and c.put("store/in", "w", saved + 1, item(saved), done=saved, timeoutMs=5000).ok:
            saved += 1
        say(f"the writer stopped at {saved // 2} MB, and {free()} MiB are free")
        for places in (1, 2) if args.way == "twice" else () if args.no_change else (1,):
            wider = c.file("store.treo", f"import reo.{kind};\nstore(in, out) {{ {kind}<100000{places}>(in, out) }}\n")
            change = services.finish_or_none(c.start("deploy", wider, "--yes"), 40)
            say(f"change {places}:", f"exit {change.code}" if change else "no end in 40 s", f"with {free()} MiB free")
            require(not change or change.code != 2, change)
            if not change or change.code:
                break
        passed = 0
        while args.way == "once" and passed < 600:
            more = {"done": passed, "timeoutMs": 5000}
            if not until(lambda: c.put("busy/in", "w", passed + 1, item(-passed), **more).ok, 15):
                break
            passed += until(lambda: c.take("busy/out", "r", passed + 1, **more).ok, 15) or 1000
        say(f"an empty queue passed {passed % 1000 // 2} MB")
        neighbour, own = c.take("q/out", "r", 1, timeoutMs=5000), c.take("store/out", "r", 1, timeoutMs=5000)
        figure = f"{free()} MiB are free; the neighbour's take got {neighbour.status}, and the {kind}'s {own.status}"
        if not (right := neighbour.ok and own.ok):
            say(*c.servers[0].log.read_text().splitlines()[-4:], sep="\n")
            c.stop(0, "kill")
            c.launch(0, [])
            again = until(lambda: c.put("q/in", "writer", 2, "y", timeoutMs=3000).ok, 25)
            undeploy = services.finish_or_none(c.start("undeploy", "store", "--force"), 20)
            figure += f"; after a restart the neighbour {'goes on' if again else 'still fails'}"
            figure += f"; undeploy --force: {undeploy.last_line if undeploy else 'no end in 20 s'}"
    return right, figure


if __name__ == "__main__":
    run(case)
