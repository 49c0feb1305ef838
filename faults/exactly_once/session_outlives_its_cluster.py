#!/usr/bin/env python3
"""A session or a generation is good only in the cluster that gave it.

A writer in each library, and one over HTTP, puts an item. Another cluster then takes over the same addresses, with the
same connector. Each writer's next put must get an error that says so, and no library may reopen its name."""

import shutil

from harness.cluster import QUEUE, Cluster, Verdict, run, say
from harness.services import command, hear, start, tell

SERVICES = {
    "java": """
        var writer = Tidelock.connect().writer("q/in", "java");
        System.out.println(writer.put(Payload.json("1")));
        System.in.read();
        try { System.out.println(writer.put(Payload.json("2"))); }
        catch (TidelockException e) { System.out.println(e.code()); }
        System.exit(0);""",
    "python": """
import sys, tidelock
writer = tidelock.connect().writer("q/in", "python")
print(writer.put(1))
sys.stdin.readline()
try: print(writer.put(2))
except tidelock.TidelockError as e: print(e.code.name)
""",
    "typescript": """
import { connect } from "tidelock";
const writer = await connect().writer("q/in", { client: "typescript" });
await writer.put(1);
console.log("put");
await new Promise((heard) => process.stdin.once("data", heard));
try { console.log(await writer.put(2)); } catch (e) { console.log(e.code); }
process.exit(0);""",
}


def case() -> Verdict:
    with Cluster(1, heap="512m") as c:
        c.deploy("q", QUEUE)
        writers = [start(c, command(c, language, source)) for language, source in SERVICES.items()]
        for writer in writers:
            hear(writer)
        c.call("resume", {"port": "q/in", "client": "http"}).check()
        c.put("q/in", "http", 1, 1).check()

        port = c.servers[0].address.rpartition(":")[2]
        c.down().check()
        shutil.rmtree(c.dir)
        c.up("--servers", 1, "--port", port).check()
        c.deploy("q", QUEUE)
        c.await_health()

        for writer in writers:
            tell(writer)
        errors = [hear(writer) for writer in writers]
        say(errors, late := c.put("q/in", "http", 2, 2, timeoutMs=2000))
    told = errors.count("OTHER_CLUSTER") + (late.status == 412 and "not the cluster" in late.body["error"])
    return told == 4, f"{told} of 4 writers were told that the cluster is another"


if __name__ == "__main__":
    run(case)
