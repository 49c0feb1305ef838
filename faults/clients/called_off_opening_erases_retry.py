#!/usr/bin/env python3
"""docs/clients.md: an opening whose future is cancelled "is called off", so it does nothing to the next attempt.

A Java program cancels openings at about the moment when they are answered, and opens each again under the same
throwaway name. Both puts of each second session must complete. With `--control` it draws a new name."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import execute

SERVICE = """
    var cluster = Tidelock.connect();
    int retried = 0, ended = 0;
    long waitNanos = 20_000_000;
    for (int n = 0; n < 480; n++) {
        var options = SessionOptions.throwaway("job" + n);
        var opening = cluster.writerAsync("q/in", options);
        java.util.concurrent.locks.LockSupport.parkNanos(waitNanos);
        boolean cancelled = opening.cancel(true);
        waitNanos += cancelled ? waitNanos / 100 : -waitNanos / 100;
        if (!cancelled) {
            opening.join().close();
            continue;
        }
        retried++;
        try (var writer = cluster.writer("q/in", args[0].equals("True") ? SessionOptions.throwaway() : options)) {
            writer.put(Payload.json("1"));
            Thread.sleep(50);
            writer.put(Payload.json("2"));
        } catch (TidelockException e) {
            ended++;
        }
    }
    System.out.println(ended + " " + retried);
    System.exit(0);
"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        ended, retried = execute(c, "java", SERVICE, args.control, seconds=90).check().out.split()
    return ended == "0", f"{ended} of {retried} second sessions were ended by the opening that had been called off"


if __name__ == "__main__":
    run(case)
