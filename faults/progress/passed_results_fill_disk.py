#!/usr/bin/env python3
"""Results that have room go by one that waits for the disk, and their jobs leave (promise 5; CHANGELOG.md).

On a disk of 300 MB, 120 jobs have failed once, with errors of 500 KB. Another file then leaves 75 MiB free, and one
more job fails, with an error of 10 KB. Every later attempt succeeds with 300 KB, which is taken at once. All 150 jobs
must leave by `out`. With `--control` that one job succeeds. Needs root and loop devices.
"""

import shutil
import time
from contextlib import ExitStack
from itertools import count

from harness import volumes
from harness.cluster import Answer, Verdict, options, require, run, say
from harness.servers_by_hand import ByHand

JOBS = '(in, work, result, out, failed) { jobs<"", "1h", 5, 1000>(in, work, result, out, failed) }'


def case() -> Verdict:
    args = options(control=False, letters=10_000, value=300_000)
    with ByHand(heap="256m") as c, ExitStack() as stack:
        (volume := c.dir / "s1").mkdir()
        volumes.system("truncate", "-s", "300M", image := c.root / "volume.img")
        volumes.system("mkfs.ext4", "-q", "-m0", image)
        volumes.system("mount", "-o", "loop", image, volume)
        stack.callback(volumes.system, "umount", "--lazy", volume)
        (volume / "lost+found").rmdir()
        c.launch(0, [])
        require(c.becomes_healthy(1), "the server did not start")
        c.deploy("j", JOBS)
        seqs = {port: count(1) for port in ("in", "work", "result", "out")}

        def ask(port: str, **value: object) -> Answer:
            seq = next(seqs[port])
            body = {"port": f"j/{port}", "client": "me", "seq": seq, "done": seq - 1, "timeoutMs": 20_000}
            return c.call("put" if value else "take", body | value)

        for job in range(150):
            ask("in", value=job).check()
        tickets = [ask("work").check().value["ticket"] for _ in range(150)]
        for _ in range(120):
            ask("result", value={"ticket": tickets.pop(), "error": "x" * 500_000}).check()
        time.sleep(2)
        volumes.system("fallocate", "-l", shutil.disk_usage(volume).free - (75 << 20), volume / "ballast")
        time.sleep(4)
        if not args.control:
            ask("result", value={"ticket": tickets.pop(), "error": "y" * args.letters}).check()
        for left in range(150):
            ticket = tickets.pop() if tickets else ask("work").check().value["ticket"]
            result = {"ticket": ticket, "value": "v" * args.value}
            if not (answer := ask("result", value=result)).ok or not (answer := ask("out")).ok:
                say(c.cli("why", "j/out").text)
                return False, f"{left} of 150 jobs left, with {shutil.disk_usage(volume).free >> 20} MiB free: {answer}"
    return True, "all 150 jobs left"


run(case)
