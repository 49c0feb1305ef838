#!/usr/bin/env python3
"""As in 0.2.0, sessions that open and close without an operation must not use up a port's 65,536 names.

A Java program opens and closes 66,000 named sessions, and settles nothing. A new client must then be served.
With `--control` the sessions are throwaways. With `--reader` they are readers."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import execute

SERVICE = """
    var cluster = Tidelock.connect();
    var next = new java.util.concurrent.atomic.AtomicInteger();
    var errors = new ConcurrentHashMap<String, Integer>();
    try (var pool = Executors.newFixedThreadPool(200)) {
        for (int t = 0; t < 200; t++) pool.execute(() -> {
            for (int n; (n = next.getAndIncrement()) < 66000;) {
                var name = args[0].equals("True") ? SessionOptions.throwaway() : SessionOptions.named("job" + n);
                try {
                    if (args[1].equals("True")) cluster.reader("q/out", name).close();
                    else cluster.writer("q/in", name).close();
                } catch (TidelockException e) { errors.merge("" + e.code(), 1, Integer::sum); }
            }
        });
    }
    System.out.println("errors " + errors);
    System.exit(0);
"""


def case() -> Verdict:
    args = options(control=False, reader=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        say(execute(c, "java", SERVICE, args.control, args.reader, seconds=85).check().out)
        if args.reader:
            c.put("q/in", "new", 1, 1).check()
        answer = c.take("q/out", "new", 1) if args.reader else c.put("q/in", "new", 1, 1)
    return answer.ok, f"a new client got {answer}"


if __name__ == "__main__":
    run(case)
