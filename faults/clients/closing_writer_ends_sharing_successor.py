#!/usr/bin/env python3
"""Closing a writer ends no session that has opened its name since (docs/clients.md).

A named writer has record 2 waiting at a full buffer. Its successor opens the name with `keep_outcomes`, as
`put --client NAME --seq 2` does, and repeats that record. The first writer is closed. Once there is room, the
successor's put must complete. With `--control` the first writer is closed before the successor opens.
"""

from harness.cluster import Cluster, Verdict, options, run
from harness.services import execute

SERVICE = """
import sys, time, tidelock
old, new = tidelock.connect(), tidelock.connect()
first = old.writer("q/in", "import")
first.put(1)
first.submit(2)
time.sleep(1)
if sys.argv[1] == "True":
    first.close()
second = new.writer("q/in", "import", starting_at=2, keep_outcomes=True)
repeat = second.submit(2)
time.sleep(1)
first.close()
new.reader("q/out", "reader").take()
try:
    print(repeat.result())
except tidelock.TidelockError as error:
    print(error.code, error)"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "512m") as c:
        c.deploy("q", "(in, out) { fifo1(in, out) }")
        heard = execute(c, "python", SERVICE, control).check().out.strip()
    return heard.startswith("Completed"), f"the successor's put ended as {heard}"


run(case)
