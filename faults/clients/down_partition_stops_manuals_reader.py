#!/usr/bin/env python3
"""A partition that is down or undeployed holds up no take at another (decision 13), also in the readers that we ship.

A ledger has an item of each of four partitions. Partition 1 is undeployed, and three items are put to the others.
The reader starts again, and must get them. --way listing is the Java listing of docs/routing.md; the other ways are
the example ledgers. With --control the partition stays."""

import json
import re
from pathlib import Path

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, until
from harness.partitions import PARTITIONS, key_of

SETTING = """
var file = java.nio.file.Path.of(args[1]);
class Ledger {
    long lastSeq(int partition) throws Exception {
        return java.nio.file.Files.readAllLines(file).stream().map(line -> line.split(" "))
                .filter(row -> row[0].equals("" + partition)).mapToLong(row -> Long.parseLong(row[1])).max().orElse(0);
    }
    void commit(int partition, long seq, String item) throws Exception {
        var row = partition + " " + seq + " " + item + "\\n";
        java.nio.file.Files.writeString(file, row, java.nio.file.StandardOpenOption.APPEND);
    }
}
var ledger = new Ledger();
var reader = Tidelock.connect().reader(args[0], "ledger");
"""


def case() -> Verdict:
    args = options(way=("listing", "python", "typescript", "java"), control=False)
    listing = re.findall(r"```java\n.*?\n\n(.*?)```", Path("docs/routing.md").read_text(), re.S)[0]
    with Cluster(1, "300m") as c:
        c.try_deploy("q", QUEUE, "--partitions", PARTITIONS, "--key", "id").check()
        ledger = c.file("ledger", "")
        if args.way == "listing":
            words = services.command(c, "java", SETTING + listing)
        else:
            words = services.example(c, args.way, "keep_ledger")

        def carry(partitions: list[int], total: int) -> tuple[int, str]:
            c.cli("put", "q/in", feed="".join(json.dumps({"id": key_of(each)}) + "\n" for each in partitions)).check()
            reader = services.start(c, words, "q/out", ledger)
            until(lambda: reader.poll() is not None or ledger.read_text().count("\n") == total, 60)
            reader.kill()
            errors = [line for line in reader.communicate()[1].splitlines() if "cannot open" in line]
            return ledger.read_text().count("\n"), "".join(errors[-1:])

        require(carry([0, 1, 2, 3], 4)[0] == 4, "the reader got nothing")
        if not args.control:
            c.cli("undeploy", "q@1", "--force").check()
        lines, error = carry([0, 2, 3], 7)
    return lines == 7, f"the reader got {lines - 4} of the 3 items of the partitions that run. {error}"


if __name__ == "__main__":
    run(case)
