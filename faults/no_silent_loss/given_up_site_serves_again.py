#!/usr/bin/env python3
"""Copies that `recover` has given up run no second version of their shard (promise 7).

A `durability: site` queue's site is lost, and `recover --all` starts the queue elsewhere. The site's servers then start
again with their folders. A put that they acknowledge must come out of the queue. With `--alone`, all other servers are
paused meanwhile. With `--control` nobody runs `recover`, and the site must serve."""

import os
import signal
import time
from functools import partial

from harness.cluster import QUEUE, Verdict, background, now, options, require, run, say
from harness.servers_by_hand import ByHand

NEAR, FAR = (0, 1, 2), (3, 4, 5)


def case() -> Verdict:
    args = options(alone=False, control=False)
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

        launch(*NEAR, *FAR)
        require(c.becomes_healthy(6), c.waits())
        c.deploy("q", QUEUE, '[{nodes: "*", site: d, durability: site}]')
        for server in FAR:
            c.stop(server, "kill")
        if not args.control:
            say(c.cli("recover", "--all", "--yes").check().out)
        signal_others(signal.SIGSTOP)
        launch(*FAR)
        end = now() + 25
        writers = [background(partial(write, server)) for server in FAR]
        acknowledged = {name for writer in writers for name in writer.result()}
        signal_others(signal.SIGCONT)
        lost = acknowledged - set(c.drain("q/out", patience=10)[0])
    right = not lost and (bool(acknowledged) or not args.control)
    return right, f"{len(lost)} of {len(acknowledged)} acknowledged puts never came"


if __name__ == "__main__":
    run(case)
