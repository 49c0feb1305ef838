#!/usr/bin/env python3
"""A named writer's saved puts stay when a proxy closes its connection, and a `prioritymerger` passes no saved high put
(docs/promises.md, Waiting).

A writer behind a proxy has 12 high puts of 100 kB saved, and 12 low puts are saved too. The proxy ends the connection,
and the writer is back after 0.3 s. Meanwhile a reader asks for 24 items. The high ones must all come first. With
`--bytes 100` they fit one message. With `--way late` the link has 2 Mbit/s, and the proxy closes the server's side
0.6 s after the writer's, which is back by then. With `--control` the connection stays.
"""

import signal
import time

from harness import services
from harness.cluster import Cluster, Verdict, options, run
from harness.narrow_link import Proxy

COUNT = 12
WRITERS = {
    "python": """import sys, tidelock
writer = tidelock.connect().writer("m/high", "alarms")
for _ in range(int(sys.argv[1])):
    writer.submit("H" * int(sys.argv[2]))
input("sent\\n")""",
    "java": """var writer = Tidelock.connect().writer("m/high", "alarms");
for (int i = 0; i < Integer.parseInt(args[0]); i++)
    writer.putAsync(Payload.json('"' + "H".repeat(Integer.parseInt(args[1])) + '"'));
System.out.println("sent");
System.in.read();""",
    "typescript": """import { connect } from "tidelock";
const writer = await connect().writer("m/high", { client: "alarms" });
for (let i = 0; i < +process.argv[2]; i++) writer.put("H".repeat(+process.argv[3]));
console.log("sent");""",
}


def case() -> Verdict:
    given = options(language=services.LANGUAGES, bytes=100_000, way=("prompt", "late"), control=False)
    late = given.way == "late"
    with Cluster(1, heap="512m") as c:
        c.deploy("m", "(high, low, out) { prioritymerger(high, low, out) }")
        proxy = Proxy(c.servers[0].address, 2 if late else 0)
        program = services.command(c, given.language, WRITERS[given.language])
        writer = services.start(c, program, COUNT, given.bytes, addresses=proxy.address)
        services.hear(writer)
        for seq in range(1, COUNT + 1):
            c.ask(0, "m/low", seq, 30, "l")
        time.sleep(8 if late else 3)
        writer.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        if not given.control:
            proxy.end_connections(0.6 if late else 0)
        if late:
            writer.send_signal(signal.SIGCONT)
            time.sleep(0.8)
        time.sleep(0.05)
        takes = [c.ask(0, "m/out", seq, 20) for seq in range(1, 2 * COUNT + 1)]
        time.sleep(0.25)
        writer.send_signal(signal.SIGCONT)
        answers = [take.result().check() for take in takes]
    order = "".join(answer.value[0] for answer in answers)
    seconds = answers[order.index("l")].at - began
    return order == "H" * COUNT + "l" * COUNT, f"the items came as {order}, the first low one after {seconds:.2f} s"


run(case)
