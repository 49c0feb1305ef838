#!/usr/bin/env python3
"""A client is served again within 2 s of a fault (docs/promises.md). This allows 4 s.

A program puts 20 kB five times a second, each answered at once, and waits for a rare command on another port. Its way
through a balancer dies four times, with calm between. A command that comes at the last must reach it in time, since no
large put waits. With `--control` the way dies once.
"""

import time

from harness import services
from harness.cluster import Verdict, now, options, run
from second_dead_way_delays_put import Balanced

PROGRAMS = {
    "java": """var cluster = Tidelock.connect();
var writer = cluster.writer("q/frames");
var reader = cluster.reader("q/out");
new Thread(() -> { try { while (true) System.out.println(reader.take()); } catch (Exception e) {} }).start();
while (true) { writer.put(Payload.opaque(new byte[20_000])); Thread.sleep(200); }""",
    "python": """import threading, time, tidelock
cluster = tidelock.connect()
writer, reader = cluster.writer("q/frames"), cluster.reader("q/out")
threading.Thread(target=lambda: [print(taken) for taken in reader]).start()
while True:
    writer.put(bytes(20_000))
    time.sleep(0.2)""",
    "typescript": """import { connect } from "tidelock";
const cluster = connect();
const writer = await cluster.writer("q/frames"), reader = await cluster.reader("q/out");
setInterval(() => writer.put(new Uint8Array(20_000)), 200);
for await (const taken of reader) console.log(taken.outcome);""",
}


def case() -> Verdict:
    args = options(language=services.LANGUAGES, control=False)
    with Balanced() as c:
        c.deploy("q", "(in, out, frames) { fifo1(in, out) syncdrain(frames, frames) }")
        words = services.command(c, args.language, PROGRAMS[args.language])
        program = services.start(c, words, addresses=c.balance(c.leader("q")))
        c.put("q/in", "commander", 1, 1).check()
        services.hear(program)
        time.sleep(3)
        for _ in range(0 if args.control else 3):
            c.cut("up", "down")
            time.sleep(9)
        c.cut("up", "down")
        began = now()
        c.put("q/in", "commander", 2, 2).check()
        services.hear(program)
        seconds = now() - began
    return seconds < 4, f"the command arrived after {seconds:.1f} s"


run(case)
