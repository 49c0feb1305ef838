#!/usr/bin/env python3
"""A failure passes down a chain of `Async` stages of a Java future, however long the chain is.

A writer sends a file's lines one after another, with `last = last.thenComposeAsync(... putAsync ...)`. The tenth is not
JSON, so the last future must fail. With `--control` the stages are from `thenCompose`."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.services import execute

SERVICE = """
    PortWriter writer = Tidelock.connect().writer("q/in");
    PortReader start = Tidelock.connect().reader("go/out");
    CompletableFuture<Outcome> last = start.takeAsync();
    for (int line = 1; line <= Integer.parseInt(args[1]); line++) {
        Payload item = Payload.json(line == 10 ? "{oops" : "" + line);
        last = args[0].equals("True")
                ? last.thenCompose(before -> writer.putAsync(item))
                : last.thenComposeAsync(before -> writer.putAsync(item));
    }
    Tidelock.connect().writer("go/in").put(Payload.json("1"));
    try {
        System.out.println("gave " + last.get(15, TimeUnit.SECONDS));
    } catch (ExecutionException e) {
        System.out.println("failed with " + e.getCause().getClass().getSimpleName());
    } catch (TimeoutException e) {
        System.out.println("was not done after 15 s");
    }
    System.exit(0);"""


def case() -> Verdict:
    args = options(control=False, lines=5000)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        c.deploy("go", QUEUE)
        end = execute(c, "java", SERVICE, args.control, args.lines).check().out.strip()
    return end == "failed with TidelockException", f"the last of {args.lines} stages {end}"


if __name__ == "__main__":
    run(case)
