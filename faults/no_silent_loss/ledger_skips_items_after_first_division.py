#!/usr/bin/env python3
"""The exactly-once reader of docs/routing.md saves every item, or stops with an error, when its queue gets partitions.

The reader's loop is the manual's, word for word. It saves 100 items of a queue without partitions, which "counts as
its own partition 0". The empty queue is then deployed in two partitions, and gets 100 more items. The same reader
must save those too, or fail and leave them. With --control the queue has one partition at first, and then two."""

import json

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, finish, options, require, run, until

READER = """
class Ledger {
    final java.nio.file.Path file = java.nio.file.Path.of(args[0]);
    long lastSeq(int partition) throws Exception {
        return java.nio.file.Files.readAllLines(file).stream().map(line -> line.split(" "))
                .filter(words -> words[0].equals("" + partition))
                .mapToLong(words -> Long.parseLong(words[1])).max().orElse(0);
    }
    void commit(int partition, long seq, String item) throws Exception {
        java.nio.file.Files.writeString(file, partition + " " + seq + " " + item + "\\n",
                java.nio.file.StandardOpenOption.APPEND);
    }
}
Ledger ledger = new Ledger();
try (Tidelock cluster = Tidelock.connect(); PortReader reader = cluster.reader("q/out", "customs")) {
    new Thread(() -> { new Scanner(System.in).nextLine(); reader.cancel(); }).start();
    System.out.println("open");

    while (reader.take() instanceof Outcome.Completed taken) {
        if (taken.seq() > ledger.lastSeq(taken.partition())) {
            ledger.commit(taken.partition(), taken.seq(), taken.item().text());
        }
        reader.acknowledge(taken);
    }
}
System.exit(0);
"""


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, heap="512m") as c:
        ledger = c.file("ledger", "")

        def pass_on(numbers: range) -> int:
            """Puts those, and runs the reader until the queue is empty. Gives its exit code."""
            c.cli("put", "q/in", feed="".join(json.dumps({"id": n}) + "\n" for n in numbers)).check()
            reader = services.start(c, services.command(c, "java", READER), ledger)
            until(lambda: reader.poll() is not None or not held(), 60)
            until(lambda: reader.poll() is not None, 5)
            if reader.poll() is None:
                services.tell(reader)
            return finish(reader, 30).code

        def held() -> int:
            connectors = json.loads(c.cli("inspect", "q", "--json").check().out)
            return str(connectors).count("'id'")

        c.try_deploy("q", QUEUE, *["--partitions", 1, "--key", "id"] * control).check()
        require(
            pass_on(range(100)) == 0 and len(ledger.read_text().splitlines()) == 100, "the first items were not saved"
        )
        c.try_deploy("q", QUEUE, "--partitions", 2, "--key", "id", "--yes").check()
        code = pass_on(range(100, 200))
        saved = len(ledger.read_text().splitlines()) - 100
        left = len(c.cli("take", "q/out", "--client", "customs", "--follow", "--timeout", "2s").out.splitlines())
    return (
        saved + left == 100,
        f"of 100 later items the reader saved {saved} and exited with {code}; the cluster has {left}",
    )


if __name__ == "__main__":
    run(case)
