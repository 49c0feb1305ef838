#!/usr/bin/env python3
"""A worker takes a job for each idle handler, and reports what it returns or throws; the libraries behave the same
(docs/clients.md). No job may end it.

A transformer before `jobs` turns an item's `name` into a key. One name has 60,000 characters, and a plain job follows.
The worker must do the plain job. With `--control` the long name has 40,000 characters.
"""

import time

from harness.cluster import Cluster, Verdict, finish, options, run, say
from harness.services import command, hear, start

SERVICES = {
    "java": """
var worker = Tidelock.connect().worker("j/work", "j/result", 1, job -> Payload.json("1"));
System.out.println("ready");
worker.await();""",
    "python": """
import tidelock
worker = tidelock.connect().worker("j/work", "j/result", lambda job: 1)
print("ready")
worker.wait()""",
}
JOBS = """(in, work, result, out, failed) {
  transformer<"{value.name: value.teu}">(in, job)
  jobs<"", "2s", 3, 100>(job, work, result, out, failed)
}"""


def case() -> Verdict:
    args = options(language=tuple(SERVICES), control=False)
    with Cluster(1, "512m") as c:
        c.deploy("j", JOBS)
        hear(worker := start(c, command(c, args.language, SERVICES[args.language])))
        say(c.put("j/in", "w", 1, {"name": "k" * (40_000 if args.control else 60_000), "teu": 1}))
        time.sleep(1)
        c.put("j/in", "w", 2, {"name": "plain", "teu": 2}).check()
        time.sleep(3)
        done = {"job": {"plain": 2}, "value": 1} in c.drain("j/out")[0]
        if worker.poll() is not None:
            say("the worker ended:", finish(worker).err[:200])
    return done, f"the plain job was done: {done}"


run(case)
