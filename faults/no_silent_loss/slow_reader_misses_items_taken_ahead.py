#!/usr/bin/env python3
"""A reader that neither crashes nor leaves its loop gets every item that was taken for it (docs/promises.md, 2), or
the command that would end its session is refused (docs/partitions.md, "Changes"; docs/operations.md).

A slow reader iterates, and so takes 60 items ahead. It has handled one when the operator acts, with no `--force` or
`--drop`. It then goes on with its loop, and opens again when that throws, as docs/routing.md says.
--way partitions: the reader has no name, and the operator deploys 4 partitions for 2.
--way undeploy: it has no name, and the connector, which has no partitions, is undeployed and deployed again.
--way rename: it has a name, and the deploy after the undeploy renames the port. (As a change, that is refused.)
With --control the operator only makes the queue larger.
"""

import time

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say, until

READERS = {
    "python": """
import sys, tidelock
with tidelock.connect() as cluster:
    first, port = True, "q/out"
    while True:
        try:
            reader = cluster.reader(port, sys.argv[2] or None)
            for taken in reader:
                print(taken.item.parse()["id"])
                reader.acknowledge(taken)
                if first:
                    first = input() and False
        except tidelock.TidelockError as error:
            print(error.code, error, file=sys.stderr)
            port = sys.argv[1]
""",
    "typescript": """
import { once } from "node:events";
import { connect } from "tidelock";
const cluster = connect();
for (let first = true, port = "q/out"; ; ) {
  try {
    const reader = await cluster.reader(port, process.argv[3] ? { client: process.argv[3] } : {});
    for await (const taken of reader) {
      console.log(taken.item.parse().id);
      reader.acknowledge(taken);
      if (first) await once(process.stdin, "data");
      first = false;
    }
  } catch (error) {
    console.error(error.code, error.message);
    port = process.argv[2];
  }
}
""",
}


def case() -> Verdict:
    chosen = options(way=("partitions", "undeploy", "rename"), language=tuple(READERS), control=False)
    port = "tasks" if chosen.way == "rename" and not chosen.control else "out"

    def division(count: int) -> list[object]:
        return ["--partitions", count, "--key", "id"] if chosen.way == "partitions" else []

    with Cluster(1, "256m") as c:
        c.try_deploy("q", QUEUE, *division(2)).check()
        c.cli("put", "q/in", feed="".join(f'{{"id": {number}}}\n' for number in range(60))).check()
        with open(heard := c.root / "heard", "w") as sink:
            words = services.command(c, chosen.language, READERS[chosen.language])
            reader = services.start(c, words, f"q/{port}", "billing" if chosen.way == "rename" else "", stdout=sink)

        def buffered() -> int:
            return sum(each["bufferedItems"] or 0 for each in c.call("top", {}).check().body["connectors"])

        require(until(lambda: heard.read_text() and buffered() == 0, 30), "the reader did not take ahead")
        if chosen.way != "partitions" and not chosen.control:
            if (gone := c.cli("undeploy", "q")).code:
                return gone.code == 1, f"the undeploy was refused: {gone.text}"
            time.sleep(6)
        larger = QUEUE.replace("1000", "2000").replace("out", port)
        change = c.try_deploy("q", larger, "--yes", *division(2 if chosen.control else 4))
        say(f"deploy: exit {change.code}: {change.text}")
        if change.code:
            return change.code == 1 and not chosen.control, "the deploy was refused"
        time.sleep(3)
        services.tell(reader)
        c.cli("put", "q/in", '{"id": 60}').check()
        until(lambda: len(set(heard.read_text().split())) == 61, 12)
        got = set(heard.read_text().split())
        require("60" in got, "the reader did not go on")
        check = c.cli("status", "--check").code
        say(c.cli("inspect", "q").text)
        reader.kill()
        say("the reader's errors:", reader.communicate()[1])
    return len(got) == 61, f"of 61 acknowledged items, the reader got {len(got)}; `status --check` exits with {check}"


if __name__ == "__main__":
    run(case)
