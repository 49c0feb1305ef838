#!/usr/bin/env python3
"""What copies that `recover` has given up acknowledge is never lost silently (promise 7).

A `durability: site` queue's site is lost, and `recover --all` starts the queue elsewhere. The site's servers then
start again with their folders. A put that they acknowledge must come out of the queue. With `--control` nobody runs
`recover`, and the site must serve.

With `--alone`, all other servers are paused meanwhile, so nothing can tell the site that it was given up. Its puts
are then lost, so `status --check` must fail and name the queue: also after all servers have restarted, and until
the commands that it gives are run. With `--removed` the site's servers were also removed, as the manual says."""

import os
import re
import signal
import time
from functools import partial

from harness.cluster import QUEUE, Verdict, background, now, options, require, run, say, until
from harness.servers_by_hand import ByHand

NEAR, FAR = (0, 1, 2), (3, 4, 5)


def case() -> Verdict:
    args = options(alone=False, control=False, removed=False)
    with ByHand(heap="256m") as c:

        def launch(*servers: int) -> None:
            for server in servers:
                c.launch(server, list(NEAR), "--expect", 6, "--machine", f"m{server}", site="abcddd"[server])

        def signal_others(number: int) -> None:
            for server in NEAR if args.alone else ():
                os.kill(c.servers[server].pid, number)

        def write(server: int) -> list[str]:
            done = []
            while now() < end:
                name = f"w{server}-{time.monotonic_ns()}"
                done += [name] if c.put("q/in", name, 1, name, server, timeoutMs=1000).ok else []
                time.sleep(0.1)
            return done

        def reports() -> list[str]:
            """The ids that a failed check says to dismiss, in lines that name the queue."""
            check = c.cli("status", "--check")
            return re.findall(r" of q may be lost.*`tidelock dismiss (\w+)`", check.out) if check.code == 1 else []

        def is_reported() -> bool:
            if not until(lambda: len(reports()) == len(FAR), 30):
                return False
            say(*c.cli("status").out.splitlines()[:2])
            for server in filter(c.alive, NEAR + FAR):
                c.stop(server, "kill")
            launch(*(NEAR if args.removed else NEAR + FAR))
            require(c.becomes_healthy(3 if args.removed else 6), c.waits())
            if len(ids := reports()) != len(FAR):
                return False
            c.cli("dismiss", *ids).check()
            time.sleep(3)
            status = c.status()
            return not status["setAside"] and not status["problems"]

        launch(*NEAR, *FAR)
        require(c.becomes_healthy(6), c.waits())
        c.deploy("q", QUEUE, '[{nodes: "*", site: d, durability: site}]')
        for server in FAR:
            c.stop(server, "kill")
        if not args.control:
            say(c.cli("recover", "--all", "--yes").check().out)
        for server in FAR if args.removed else ():
            c.cli("remove", c.servers[server].id).check()
        signal_others(signal.SIGSTOP)
        launch(*FAR)
        end = now() + 25
        writers = [background(partial(write, server)) for server in FAR]
        acknowledged = {name for writer in writers for name in writer.result()}
        signal_others(signal.SIGCONT)
        lost = acknowledged - set(c.drain("q/out", patience=10)[0])
        reported = args.alone and is_reported()
    right = reported if args.alone else not lost and (bool(acknowledged) or not args.control)
    return right, f"{len(lost)} of {len(acknowledged)} acknowledged puts never came; reported: {reported}"


if __name__ == "__main__":
    run(case)
