#!/usr/bin/env python3
"""Within the limits, which allow 512 admin calls at once, no client kills a server.

A broadcast to eight readers has a history, and has made two steps with items of 2 MB. Then --calls `history` calls
come to one server at once. They may wait or be refused. With --control they come one after another."""

import os

from harness.cluster import Cluster, Verdict, background, options, run, until

READERS = 8


def case() -> Verdict:
    args = options(heap="256m", calls=16, control=False)
    with Cluster(3, args.heap) as c:
        body = f"(in, out[1..{READERS}]) {{ for i = 1..{READERS} sync(in, out[i]) }}"
        c.try_deploy("manifests", body, "--history", "1d").check()
        for seq in 1, 2:
            takes = [c.ask(0, f"manifests/out[{reader + 1}]", seq, 30) for reader in range(READERS)]
            c.put("manifests/in", "w", seq, os.urandom(1_000_000).hex()).check()
            for take in takes:
                take.result().check()

        def ask() -> int:
            return c.call("history", {"connector": "manifests"}, wait=90).status

        if args.control:
            statuses = [ask() for _ in range(args.calls)]
        else:
            statuses = [call.result() for call in [background(ask) for _ in range(args.calls)]]
        until(c.dead, 2)
        c.explain_deaths()
        dead = c.dead()
    return not dead, f"{statuses.count(200)} of {args.calls} calls were answered, and {dead} servers died"


if __name__ == "__main__":
    run(case)
