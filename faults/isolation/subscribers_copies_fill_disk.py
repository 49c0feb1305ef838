#!/usr/bin/env python3
"""No connector stops another, and at a nearly full disk takes go on and space returns. Needs root.

Each server has a volume of --disk MB. A `log` with --max-bytes 50MiB has --subscribers, which all wait. It gets one
item of --bytes. Each subscriber handles that for --handle seconds, and then says `done`. Another queue passes 2 MB
a second. All must get the item, a neighbour's stored item must come out, and the disks must be half empty a minute
later.
--control has 50 subscribers."""

import base64
import os
import shutil
import time
from contextlib import ExitStack

from harness.cluster import QUEUE, Verdict, background, now, options, require, run, say, until
from harness.servers_by_hand import ByHand
from harness.volumes import system


def case() -> Verdict:
    args = options(disk=1000, heap="2g", servers=1, subscribers=1000, bytes=1_500_000, handle=5.0, control=False)
    count = 50 if args.control else args.subscribers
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
        c.put("q/in", "writer", 1, "x").check()
        body = '(in, out) { log<"1s", 1000>(in, out) }'
        c.try_deploy("topic", body, "--max-bytes", "50MiB", rules=c.site_of(0)).check()
        for index in range(count):
            c.call("seek", {"port": "topic/out", "client": f"s{index}", "to": "oldest"}).check()
        item, got, finished, end = base64.b64encode(os.urandom(args.bytes * 3 // 4)).decode(), [], [], now() + 100

        def subscribe(name: str) -> None:
            seq = 1
            while now() < end and not (answer := c.take("topic/out", name, seq, timeoutMs=30_000)).ok:
                seq += answer.outcome == "refused"
                time.sleep(1)
            if now() < end:
                require(answer.value["value"] == item, "another item")
                del answer
                got.append(name)
                time.sleep(args.handle)
                if until(lambda: c.call("done", {"port": "topic/out", "client": name, "done": seq}).ok, end - now(), 1):
                    finished.append(name)

        def pass_items() -> None:
            seq = 1
            while len(finished) < count and now() < end:
                put = c.put("busy/in", "w", seq, item[:100_000], done=seq - 1, timeoutMs=5000)
                seq += put.ok and c.take("busy/out", "r", seq, done=seq - 1, timeoutMs=5000).ok
                time.sleep(0.05)

        c.deploy("busy", QUEUE, c.site_of(0))
        background(pass_items)
        for index in range(count):
            background(lambda name=f"s{index}": subscribe(name))
        time.sleep(3)
        c.put("topic/in", "shop", 1, item).check()
        least, reported = args.disk, now()
        while len(finished) < count and now() < end:
            least = min(least, *free())
            time.sleep(0.1)
            if now() > reported + 10:
                reported = now()
                say(f"{len(got)} have the item, {len(finished)} have said done, {free()} MiB are free")
        neighbour = c.take("q/out", "reader", 1, timeoutMs=10_000)
        returns = until(lambda: min(free()) > args.disk // 2, 60 if neighbour.ok else 5)
        figure = (
            f"{len(finished)} of {count} subscribers finished; at least {least} MiB were free, "
            f"and {free()} in the end; the neighbour's take got {neighbour}"
        )
        if not neighbour.ok:
            say(c.cli("status").text[:1200], *c.servers[0].log.read_text().splitlines()[-6:], sep="\n")
            for index in range(args.servers):
                c.stop(index, "kill")
                c.launch(index, seeds)
            again = until(lambda: c.take("q/out", "reader", 1, timeoutMs=5000).ok, 30)
            figure += f"; after a restart it {'goes on' if again else 'still fails'}"
    return neighbour.ok and len(finished) == count and returns and least > 0, figure


if __name__ == "__main__":
    run(case)
