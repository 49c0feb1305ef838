#!/usr/bin/env python3
"""docs/cli.md: after a `take` without a name the cluster keeps nothing, "unless an outcome is unknown, an item could
not be written, or the command was killed", and what it cannot tell the cluster it notes, so that it is skipped.

`take --count 90` feeds a slow pipe. The servers stop, it writes its last lines, and exits. The operator later collects
what `inspect` lists. No line may come twice. `--control` leaves the servers up."""

import json
import os
import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say


def case() -> Verdict:
    args = options(control=False)
    with Cluster() as c:
        os.environ["XDG_STATE_HOME"] = str(c.root / "state")
        c.deploy("queue", QUEUE)
        c.cli("put", "queue/in", feed="".join(f'[{number}, "{"x" * 1000}"]\n' for number in range(90))).check()
        take = c.start("take", "queue/out", "--count", 90)
        assert take.stdout and take.stderr
        first = os.read(take.stdout.fileno(), 1)
        time.sleep(3)
        for server in range(0 if args.control else c.size):
            c.stop(server)
        lines = (first.decode() + take.stdout.read()).splitlines()
        say(f"take wrote {len(lines)} lines, exited with {take.wait(30)}, and said {take.stderr.read()!r}")
        if not args.control:
            c.up().check()
        ports = c.call("inspect", {"connector": "queue"}).check().body["ports"]
        names = [client["client"] for port in ports for client in port["clients"]]
        say(c.cli("inspect", "queue").text)
        for name in names:
            lines += c.cli("collect", "queue/out", "--client", name, "--erase").check().out.splitlines()
        numbers = [json.loads(line)[0] for line in lines]
    return numbers == list(range(90)), f"{len(numbers)} lines for 90 items; {len(numbers) - len(set(numbers))} twice"


if __name__ == "__main__":
    run(case)
