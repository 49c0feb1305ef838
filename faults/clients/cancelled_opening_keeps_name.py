#!/usr/bin/env python3
"""docs/clients.md: an opening whose future is cancelled "is called off", so it leaves no throwaway name at the port.

A Java program cancels 100 openings, and closes those that were too quick. With `--control` it closes them all."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import execute

SERVICE = """
    var cluster = Tidelock.connect();
    cluster.writer("q/in").close();
    for (int n = 0; n < 100; n++) {
        var opening = cluster.writerAsync("q/in", SessionOptions.throwaway());
        java.util.concurrent.locks.LockSupport.parkNanos(n * 50000L);
        if (args[0].equals("True") || !opening.cancel(true)) opening.join().close();
    }
    Thread.sleep(2000);
    cluster.close();
    System.exit(0);
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        execute(c, "java", SERVICE, args.control, seconds=30).check()
        time.sleep(2)
        left = str(c.call("inspect", {"connector": "q"}).check().body).count("tmp-")
    return left == 0, f"inspect lists {left} throwaway names"


if __name__ == "__main__":
    run(case)
