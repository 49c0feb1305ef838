#!/usr/bin/env python3
"""A reader's window bounds its unacknowledged takes (docs/clients.md, Three ways to call). A take that was refused
holds nothing that could be acknowledged, and must not keep a reader from the items that wait for it.

A service with a window of 64 saves and acknowledges its items 50 at a time. It is stopped cleanly with 10 unsaved, and
started again. It must then work off the 490 that have come. With --control it is killed instead, which refuses nothing.
"""

import signal
import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say, until
from harness.services import command, start

SERVICES = {
    "python": """
import signal, tidelock
signal.signal(signal.SIGTERM, signal.default_int_handler)
with tidelock.connect() as cluster:
    reader, batch = cluster.reader("q/out", "ledger", window=64), []
    for taken in reader:
        print(taken.item.text())
        batch.append(taken.seq)
        if len(batch) == 50:
            while batch:
                reader.acknowledge(batch.pop(0))""",
    "typescript": """
import { connect } from "tidelock";
const cluster = connect();
process.on("SIGTERM", () => cluster.close());
const reader = await cluster.reader("q/out", { client: "ledger", window: 64 });
const batch = [];
for await (const taken of reader) {
  console.log(taken.item.text());
  if (batch.push(taken.seq) === 50) for (const seq of batch.splice(0)) reader.acknowledge(seq);
}""",
    "java": """
    Tidelock cluster = Tidelock.connect();
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
    PortReader reader = cluster.reader("q/out", SessionOptions.named("ledger").withWindow(64));
    List<Long> batch = new ArrayList<>();
    reader.subscribe(new Callback() {
        public void onOutcome(Outcome outcome) {
            if (outcome instanceof Outcome.Completed taken) {
                System.out.println(taken.item().text());
                batch.add(taken.seq());
                if (batch.size() == 50) {
                    batch.forEach(reader::acknowledge);
                    batch.clear();
                }
            }
        }
        public void onError(long seq, TidelockException error) { error.printStackTrace(); }
    });
    Thread.sleep(120_000);""",
}


def case() -> Verdict:
    args = options(language=tuple(SERVICES), control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        words = command(c, args.language, SERVICES[args.language])

        def serve(last: int) -> list[str]:
            with (out := c.file("out", "")).open("w") as sink:
                service = start(c, words, stdout=sink)
            until(lambda: str(last) in out.read_text().split(), 15)
            time.sleep(1)
            service.send_signal(signal.SIGKILL if args.control else signal.SIGTERM)
            service.wait(20)
            say("a run got", len(items := out.read_text().split()), "items")
            return items

        c.call("put", {"port": "q/in", "client": "w", "seq": 1, "values": list(range(1, 11))}).check()
        got = set(serve(10))
        c.call("put", {"port": "q/in", "client": "w", "seq": 11, "values": list(range(11, 501))}).check()
        for _ in range(2):
            got |= set(serve(500) if len(got) < 500 else ())
    return len(got) == 500, f"the service got {len(got)} of 500 items"


if __name__ == "__main__":
    run(case)
