#!/usr/bin/env python3
"""Puts that still wait a second after a named writer's `close()` are withdrawn (docs/clients.md).

A named writer's put, with a timeout of an hour, is saved at the high input of a `prioritymerger` that nobody reads.
The writer is closed, and its program runs on. During that second its stream is replaced, since the leader is
demoted, or with `--way kill` killed. A take that comes 12 s after `close()` has returned must get nothing.
With `--control` nothing happens during the close.
"""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.services import LANGUAGES, command, hear, start, tell

SERVICES = {
    "java": """
var cluster = Tidelock.connect();
var writer = cluster.writer("m/high", "alarms");
var put = writer.putAsync(Payload.json("7"), Duration.ofHours(1));
System.out.println("put");
System.in.read();
writer.close();
System.out.println("closed: " + put.handle((outcome, error) -> outcome + " " + error).join());
System.in.read();""",
    "python": """
import tidelock
cluster = tidelock.connect()
writer = cluster.writer("m/high", "alarms")
put = writer.submit(7, 3600)
input("put\\n")
writer.close()
try:
    print("closed:", put.result())
except tidelock.TidelockError as error:
    print("closed:", error)
input()""",
    "typescript": """
import { connect } from "tidelock";
import { once } from "node:events";
const writer = await connect().writer("m/high", { client: "alarms" });
const put = writer.put(7, { timeoutMs: 3600000 }).catch((error) => error.message);
console.log("put");
await once(process.stdin, "data");
await writer.close();
console.log("closed:", await put);
await once(process.stdin, "data");""",
}


def case() -> Verdict:
    args = options(language=LANGUAGES, way=("demote", "kill"), control=False)
    with Cluster(3, "400m") as c:
        c.await_health()
        c.deploy("m", "(high, low, out) { prioritymerger(high, low, out) }", c.site_of(0))
        leader = c.leader("m")
        via = c.others(leader)[0]
        hear(service := start(c, command(c, args.language, SERVICES[args.language])))
        time.sleep(2)
        tell(service)
        time.sleep(0.1)
        if args.way == "kill" and not args.control:
            c.fail("kill", leader)
        elif not args.control:
            say(c.call("demote", {"server": c.servers[leader].id}, via))
        say(hear(service))
        time.sleep(12)
        taken = c.take("m/out", "reader", 1, via, timeoutMs=1000)
    return taken.outcome == "refused", f"12 s after close() had returned, a take got {taken}"


run(case)
