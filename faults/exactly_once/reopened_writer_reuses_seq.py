#!/usr/bin/env python3
"""A writer that keeps its outcomes never numbers a new put like one that has been acknowledged.

A Python writer with `keep_outcomes` puts "tick" in steps that span three sites. Just after an answer, the server of its
port is killed, and the name is opened again to put one more "tick". As many must arrive as were acknowledged.
With `--session plain` the writer is an ordinary named one.
"""

from harness import services
from harness.cluster import Cluster, Verdict, options, run, say

WRITER = """
import os, signal, sys, threading, time, tidelock
name, pid, keep = sys.argv[1], int(sys.argv[2]), sys.argv[3] == "keeping"
cluster = tidelock.connect()
items = []
threading.Thread(target=items.extend, args=(cluster.reader(name + "/out"),), daemon=True).start()
permits = cluster.writer(name + "/permit")
for _ in range(5000):
    permits.submit(1)
writer = cluster.writer(name + "/in", "clock", keep_outcomes=keep)
outcomes = [writer.put("tick") for _ in range(300)]
os.kill(pid, signal.SIGKILL)
outcomes.append(cluster.writer(name + "/in", "clock", keep_outcomes=keep).put("tick"))
acknowledged = sum(isinstance(outcome, tidelock.Completed) for outcome in outcomes)
time.sleep(4)
for _ in range(200):
    time.sleep(0.1 * (len(items) < acknowledged))
print(acknowledged, len(items), outcomes[-2].seq, outcomes[-1].seq)
os._exit(0)
"""
BODY = "(in, permit, out) { syncdrain(in, permit) sync(in, out) }"
RULES = "[{nodes: in, site: a}, {nodes: permit, site: b}, {nodes: out, site: c}]"


def case() -> Verdict:
    given = options(session=("keeping", "plain"), tries=4)
    with Cluster(3, heap="512m") as c:
        for number in range(given.tries):
            c.deploy(name := f"ticks{number}", BODY, RULES)
            victim = c.leader(name, "in")
            words = name, c.servers[victim].pid, given.session
            told = services.execute(c, "python", WRITER, *words).check()
            acknowledged, arrived, before, after = map(int, told.out.split())
            say(f"seq {after} followed seq {before}; {arrived} of {acknowledged} arrived")
            if arrived != acknowledged:
                return False, f"{acknowledged} puts were acknowledged, and {arrived} arrived"
            c.up().check()
            c.await_health()
    return True, f"every acknowledged put arrived, in {given.tries} tries"


if __name__ == "__main__":
    run(case)
