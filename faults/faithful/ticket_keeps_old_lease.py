#!/usr/bin/env python3
"""A change shortens a lease while a job waits. A worker that starts afterwards renews it in time."""

from harness import services
from harness.cluster import Cluster, Verdict, options, run

BODY = '(in, work, result, out) { jobs<"", "LEASE", 1, 10>(in, work, result, ok, bad) sync(ok, out) sync(bad, out) }'
WORKER = """import tidelock, time
tidelock.connect().worker("j/work", "j/result", lambda job: time.sleep(5)).wait()"""


def case() -> Verdict:
    options()
    with Cluster(1) as c:
        c.deploy("j", BODY.replace("LEASE", "1h"))
        c.put("j/in", "writer", 1, 7).check()
        c.try_deploy("j", BODY.replace("LEASE", "3s"), "--yes").check()
        services.start(c, services.command(c, "python", WORKER))
        end = c.take("j/out", "reader", 1).check().value
    return end == {"job": 7, "value": None}, f"the job left as {end}"


if __name__ == "__main__":
    run(case)
