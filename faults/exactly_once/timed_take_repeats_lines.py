#!/usr/bin/env python3
"""A `take --timeout` that meets a short outage does not leave items that it has written to be written again.

`take --count 12000 --client billing --timeout 1s` pipes a busy queue to a reader that needs 0.5 ms a line. Its server
pauses for 4 s. The command gets no signal. When it has ended, the name's next `take` must begin after the last line
written. With `--pause 0.5` the timeout does not pass.
"""

import json
import os
import signal
import threading
import time

from harness.cluster import Cluster, Verdict, finish, options, require, run, say

COUNTER = "numbers(out!) { #RBA $n = 1; {out} out = $n, $n' = $n + 1 }"


def lines_twice(c: Cluster, pause: float) -> int:
    take = "take", "busy/out", "--client", "billing"
    first = c.start(*take, "--count", 12_000, "--timeout", "1s", "--json")
    assert first.stdout
    written: list[int] = []
    for line in first.stdout:
        if "value" in (answer := json.loads(line)):
            written.append(answer["value"])
            if len(written) == 4_000:
                c.fail("pause", 0)
                threading.Timer(pause, os.kill, (c.servers[0].pid, signal.SIGCONT)).start()
        time.sleep(0.0005)
    ended = finish(first, 30)
    require(len(written) >= 4_000, ended)
    following = int(c.cli(*take).check().out)
    say(f"a run wrote up to {written[-1]} and exited with {ended.code}; the next began at {following}")
    return written[-1] + 1 - following


def case() -> Verdict:
    given = options(pause=4.0, tries=3)
    with Cluster(1, heap="512m") as c:
        c.deploy("busy", "(out) { numbers(x) fifo<10000>(x, out) }", parts=COUNTER)
        for _ in range(given.tries):
            if twice := lines_twice(c, given.pause):
                return False, f"{twice} lines are written twice"
    return True, f"no line is written twice in {given.tries} tries"


if __name__ == "__main__":
    run(case)
