#!/usr/bin/env python3
"""A named reader iterates, and closes with its last item unacknowledged. The next session of that name must
get that item, and then at once the one that waits in the queue. With `--control` the first session acknowledges all."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import LANGUAGES, execute

FIRST = """
import sys, threading, tidelock
with tidelock.connect() as cluster:
    writer, reader = cluster.writer("queue/in", "crane"), cluster.reader("queue/out", "customs")
    threading.Thread(target=lambda: [writer.submit(number) for number in range(100_000)]).start()
    for taken in reader:
        last = taken.item.parse() == 99_999
        if not last or sys.argv[1] == "True":
            reader.acknowledge(taken.seq)
        if last:
            break
    reader.close()
    writer.put("new")"""

# Each takes up to five times, with a timeout of 2 s, until it has the new item.
SECOND = {
    "python": """
import tidelock
with tidelock.connect() as cluster:
    reader = cluster.reader("queue/out", "customs")
    for _ in range(5):
        taken = reader.take(2)
        print(taken)
        if isinstance(taken, tidelock.Completed):
            reader.acknowledge(taken.seq)
            if taken.item.parse() == "new":
                print("GOT")
                break""",
    "typescript": """
        import { connect } from "tidelock";
        const cluster = connect();
        const reader = await cluster.reader("queue/out", { client: "customs" });
        for (let i = 0; i < 5; i++) {
            const taken = await reader.take({ timeoutMs: 2000 });
            console.log(taken.outcome, taken.seq, taken.reason ?? "");
            if (taken.outcome !== "completed") continue;
            reader.acknowledge(taken.seq);
            if (taken.item.parse() === "new") { console.log("GOT"); break; }
        }
        await cluster.close().catch(console.log);""",
    "java": """
        try (Tidelock cluster = Tidelock.connect()) {
            PortReader reader = cluster.reader("queue/out", "customs");
            for (int i = 0; i < 5; i++) {
                Outcome outcome = reader.take(Duration.ofSeconds(2));
                System.out.println(outcome);
                if (outcome instanceof Outcome.Completed taken) {
                    reader.acknowledge(taken.seq());
                    if (taken.item().text().contains("new")) { System.out.println("GOT"); break; }
                }
            }
        }""",
}


def case() -> Verdict:
    args = options(control=False, language=LANGUAGES)
    with Cluster() as c:
        c.deploy("queue", QUEUE)
        execute(c, "python", FIRST, args.control).check()
        told = execute(c, args.language, SECOND[args.language]).text
        say(told)
    unknown, got = told.lower().count("unknown"), "GOT" in told
    return got and not unknown, f"{unknown} takes were unknown, and the queue's item {'came' if got else 'never came'}"


if __name__ == "__main__":
    run(case)
