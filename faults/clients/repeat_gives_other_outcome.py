#!/usr/bin/env python3
"""`writer.repeat(seq)` gives the outcome of the put that ended as unknown with that seq, and never another put's.
A torn value is put while the server is paused, so it is unknown, and is rejected once the server goes on. A good value
is unknown in a second pause. The repeat of the torn one must not say completed. With --control both values are good."""

import time

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run

PROGRAMS = {
    "python": """
import sys, tidelock
writer = tidelock.connect().writer("q/in", "w")
print("open")
unknown = []
for text in sys.argv[1:]:
    input()
    try:
        unknown.append(writer.put(tidelock.Payload.json(text), 0.2))
        print(type(unknown[-1]).__name__, unknown[-1].seq)
    except tidelock.TidelockError as error:
        print("error", error.code.name)
input()
try:
    print(type(writer.repeat(unknown[0].seq, 10)).__name__)
except tidelock.TidelockError as error:
    print("error", error.code.name)
""",
    "typescript": """
import { createInterface } from "node:readline";
import { connect, Payload } from "tidelock";
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const writer = await connect().writer("q/in", { client: "w" });
console.log("open");
const unknown = [];
const failed = (error) => console.log("error", error.code);
for (const text of process.argv.slice(2)) {
  await lines.next();
  await writer.put(Payload.json(text), { timeoutMs: 200 }).then((put) => {
    unknown.push(put);
    console.log(`${put.outcome} ${put.seq}`);
  }, failed);
}
await lines.next();
await writer.repeat(unknown[0].seq, { timeoutMs: 10000 }).then((put) => console.log(put.outcome), failed);
""",
    "java": """
Scanner lines = new Scanner(System.in);
PortWriter writer = Tidelock.connect().writer("q/in", "w");
System.out.println("open");
List<Outcome> unknown = new ArrayList<>();
for (String text : args) {
    lines.nextLine();
    try {
        Outcome put = writer.put(Payload.json(text), Duration.ofMillis(200));
        unknown.add(put);
        System.out.println(put.getClass().getSimpleName() + " " + put.seq());
    } catch (TidelockException e) {
        System.out.println("error " + e.code());
    }
}
lines.nextLine();
try {
    System.out.println(writer.repeat(unknown.get(0).seq(), Duration.ofSeconds(10)).getClass().getSimpleName());
} catch (TidelockException e) {
    System.out.println("error " + e.code());
}
""",
}


def case() -> Verdict:
    args = options(language=services.LANGUAGES, control=False)
    first = '{"order": 1}' if args.control else '{"order": 1'
    with Cluster(1, faults=True) as c:
        c.deploy("q", QUEUE)
        service = services.start(c, services.command(c, args.language, PROGRAMS[args.language]), first, '{"order": 2}')
        services.hear(service)
        puts = []
        for _ in range(2):
            c.fail("pause", 0)
            services.tell(service)
            puts.append(services.hear(service).lower())
            c.heal()
            time.sleep(1.5)
        require(puts[0].startswith("unknown"), puts)
        services.tell(service)
        repeat = services.hear(service).lower()
        items = c.drain("q/out")[0]
    right = (repeat == "completed") == ({"order": 1} in items)
    return right, f"the puts were {puts}; the repeat of the first said {repeat}, and the queue had {items}"


if __name__ == "__main__":
    run(case)
