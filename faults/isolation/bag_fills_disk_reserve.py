#!/usr/bin/env python3
"""At a nearly full disk writers wait and takes go on, whichever buffer holds the items, and space returns. Needs root.

Each server has a volume of --disk MB. A writer offers a `bag` items of 100 KB until it is held back. With --backlog
a `fifo` has first been filled until it was held back, so the size of the disk does not matter. Another queue then
passes
--churn MB, and never holds more than one item. Then a neighbour's stored item must come out, and so must the bag's.
With --control the buffer is a `fifo` too."""

import base64
import random
import shutil
from contextlib import ExitStack

from harness.cluster import QUEUE, Verdict, now, options, require, run, say, until
from harness.servers_by_hand import ByHand
from harness.volumes import system


def item(seq: int) -> str:
    """100 KB that differ from every other item's."""
    return base64.b64encode(random.Random(seq).randbytes(75_000)).decode()


def fill(c: ByHand, name: str, kind: str) -> int:
    c.deploy(name, f"(in, out) {{ {kind}<1000000>(in, out) }}", c.site_of(0))
    saved = 0
    while (answer := c.put(f"{name}/in", "w", saved + 1, item(saved), done=saved, timeoutMs=8000)).ok:
        saved += 1
    say(f"the writer of the {kind} stopped at {saved // 10} MB: {answer}")
    return saved


def case() -> Verdict:
    args = options(disk=700, heap="4g", servers=1, churn=300, backlog=False, control=False)
    with ByHand(heap=args.heap) as c, ExitStack() as stack:
        volumes = [c.dir / f"s{index + 1}" for index in range(args.servers)]
        for index, volume in enumerate(volumes):
            volume.mkdir()
            system("truncate", "-s", f"{args.disk}M", image := c.root / f"volume-{index}.img")
            system("mkfs.ext4", "-q", "-m0", image)
            system("mount", "-o", "loop", image, volume)
            stack.callback(system, "umount", "--lazy", volume)
            (volume / "lost+found").rmdir()
        seeds = list(range(args.servers)) if args.servers > 1 else []
        for index in range(args.servers):
            c.launch(index, seeds)
        require(c.becomes_healthy(args.servers), "the servers did not start")

        def free() -> list[int]:
            return [shutil.disk_usage(volume).free >> 20 for volume in volumes]

        c.deploy("q", QUEUE, c.site_of(0))
        c.deploy("busy", QUEUE, c.site_of(0))
        c.put("q/in", "writer", 1, "x").check()
        if args.backlog:
            fill(c, "backlog", "fifo")
            say(free(), "MiB are free")
        saved = fill(c, "store", "fifo" if args.control else "bag")
        say(free(), "MiB are free")
        passed = 0
        while (
            passed < args.churn * 10
            and until(lambda: c.put("busy/in", "w", passed + 1, item(-passed), done=passed, timeoutMs=5000).ok, 20)
            and until(lambda: c.take("busy/out", "r", passed + 1, done=passed, timeoutMs=5000).ok, 20)
        ):
            passed += 1
        say(f"an empty queue passed {passed // 10} of {args.churn} MB, and {free()} MiB are free")
        neighbour = c.take("q/out", "reader", 1, timeoutMs=10_000)
        taken, end = 0, now() + 60
        while taken < saved and now() < end:
            taken += c.take("store/out", "r", taken + 1, done=taken, timeoutMs=5000).ok
        figure = (
            f"{passed // 10} of {args.churn} MB passed; the neighbour's take got {neighbour.status}; "
            f"{taken} of {saved} items came out in a minute; {free()} MiB are free"
        )
        right = neighbour.ok and taken == saved and passed == args.churn * 10
        if not right:
            say(c.cli("status").text[:1000], *c.servers[0].log.read_text().splitlines()[-3:], sep="\n")
            for index in range(args.servers):
                c.stop(index, "kill")
                c.launch(index, seeds)
            again = until(lambda: c.put("q/in", "writer", 2, item(0), timeoutMs=5000).ok, 30)
            figure += f"; after a restart the neighbour {'goes on' if again else 'still fails'}"
    return right, figure


if __name__ == "__main__":
    run(case)
