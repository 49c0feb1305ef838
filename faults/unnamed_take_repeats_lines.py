#!/usr/bin/env python3
"""C12, changelog: "`take` writes no line twice when a signal, an outage or an expired token stops it". `take --count
100` without a name feeds a slow pipe. The servers stop, some more lines pass, and Ctrl-C ends it. With the command
that it prints, each item must be written once. `--control` leaves the servers up, and `--named` gives `take` a
name."""

import json
import os
import shlex
import signal
import time

from cluster import QUEUE, Cluster, Verdict, options, require, run, say


def case() -> Verdict:
    args = options(control=False, named=False)
    with Cluster() as c:
        os.environ["XDG_STATE_HOME"] = str(c.root / "state")
        c.deploy("queue", QUEUE)
        c.cli("put", "queue/in", feed="".join(f'[{number}, "{"x" * 1000}"]\n' for number in range(100))).check()
        take = c.start("take", "queue/out", "--count", 100, *["--client", "billing"] * args.named)
        assert take.stdout and take.stderr
        first = os.read(take.stdout.fileno(), 1)
        time.sleep(3)
        for server in range(0 if args.control else c.size):
            c.stop(server)
        first += os.read(take.stdout.fileno(), 20_000)
        time.sleep(1)
        take.send_signal(signal.SIGINT)
        take.wait(30)
        lines = (first.decode() + take.stdout.read()).splitlines()
        say(told := take.stderr.read().strip())
        require("To get them: " in told, "it printed no command")
        c.up().check()
        words = shlex.split(told.partition("To get them: ")[2].splitlines()[0])
        lines += c.cli(*words[1:]).check().out.splitlines()
        numbers = [item[0] for item in [*map(json.loads, lines), *c.drain("queue/out")[0]]]
    return numbers == list(range(100)), f"{len(numbers)} lines for 100 items; {len(numbers) - len(set(numbers))} twice"


if __name__ == "__main__":
    run(case)
