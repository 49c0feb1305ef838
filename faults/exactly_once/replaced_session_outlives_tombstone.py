#!/usr/bin/env python3
"""Opening a name ends its earlier sessions for good, also if the name is erased afterwards.

A writer's put waits at a full queue, and the writer hangs (SIGSTOP). The connector moves. A replacement resumes the
name, hears that the put has not happened, makes it, and erases the name. Then 1,100 other names come and go at the
port. When the first writer wakes, its put must not fire. With `--control` only 100 names come and go.
With `--shared` the writer does not resume its name. With `--idle` nothing replaces it, and its own put must fire."""

import signal
import time
from functools import partial

from harness.cluster import Cluster, Verdict, background, options, require, run, say
from harness.services import LANGUAGES, command, finish_or_none, hear, start

SERVICES = {
    "java": """
        var name = SessionOptions.named("crane");
        var writer = Tidelock.connect().writer("q/in", args[1].equals("True") ? name.keepingOutcomes() : name);
        for (int n = 0; n < Integer.parseInt(args[0]); n++) writer.put(Payload.json("0"));
        System.out.println("open");
        try { System.out.println(writer.put(Payload.json("7"))); }
        catch (TidelockException e) { System.out.println(e.code()); }
        System.exit(0);""",
    "python": """
import sys, tidelock
writer = tidelock.connect().writer("q/in", "crane", keep_outcomes=sys.argv[2] == "True")
for _ in range(int(sys.argv[1])): writer.put(0)
print("open")
try: print(writer.put(7))
except tidelock.TidelockError as e: print(repr(e))
""",
    "typescript": """
import { connect } from "tidelock";
const writer = await connect().writer("q/in", { client: "crane", keepOutcomes: process.argv[3] === "True" });
for (let n = 0; n < Number(process.argv[2]); n++) await writer.put(0);
console.log("open");
console.log(await writer.put(7).catch((e) => e.code));
process.exit(0);""",
}
THREADS = 50


def case() -> Verdict:
    args = options(control=False, language=LANGUAGES, earlier=0, shared=False, idle=False)
    with Cluster(heap="512m") as c:
        c.deploy("q", "(in, out) { fifo<3>(in, out) }")
        c.await_health()
        for seq in range(1, 4 - args.earlier):
            c.put("q/in", "filler", seq, 0).check()
        first = start(c, command(c, args.language, SERVICES[args.language]), args.earlier, args.shared)
        hear(first)
        time.sleep(1.5)
        first.send_signal(signal.SIGSTOP)
        c.call("move", {"connector": "q", "to": c.servers[c.others(c.leader("q"))[0]].id}).check()
        name = {"port": "q/in", "client": "crane"}
        if not args.idle:
            require(c.call("resume", name).check().body["nextSeq"] == args.earlier + 1, "the put has happened")
        for number in 1, 2, 3:
            c.take("q/out", "early", number).check()
        if not args.idle:
            c.put("q/in", "crane", args.earlier + 1, 7).check()
            c.call("forget", name).check()

        def come(thread: int) -> None:
            for number in range(thread, 100 if args.control else 1100, THREADS):
                c.call("forget", {"port": "q/in", "client": f"other{number}"}).check()

        for others in [background(partial(come, thread)) for thread in range(THREADS)]:
            others.result()
        first.send_signal(signal.SIGCONT)
        ended = finish_or_none(first, 10)
        say("the first writer got", ended.out.strip() if ended else "no answer in 10 s")
        items, _ = c.drain("q/out")
    return items == [7] and ended is not None, f"one put gave {items}, and the first writer ended: {bool(ended)}"


if __name__ == "__main__":
    run(case)
