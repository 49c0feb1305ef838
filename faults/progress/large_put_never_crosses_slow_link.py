#!/usr/bin/env python3
"""A service at a branch office has a link of 10 Mbit/s that loses nothing. Twelve sessions on its one connection each
put one value of 2 MB, with no timeout. The bytes need 19 s. All puts complete, and no value crosses twice.

`--way take` fetches the values instead. With `--late`, each session opens while the earlier ones' values are on their
way. With `--apart`, each Java session has a connection of its own, and enough of them fill the server's room for
answers. `--writers 4` is the control."""

import subprocess
from contextlib import suppress

from harness import services
from harness.cluster import QUEUE, Verdict, now, options, require, run
from harness.narrow import NarrowClients

VARIABLE = "(in, out) { variable(in, out) }"
# The arguments are the way, the sessions, the bytes of a value, and how many sessions open before any call.
PROGRAMS = {
    "java": """
        var cluster = Tidelock.connect();
        java.util.function.IntFunction<PortSession> open =
            i -> args[0].equals("put") ? cluster.writer("scans/in", "s" + i) : cluster.reader("scans/out", "s" + i);
        var early = java.util.stream.IntStream.range(0, Integer.parseInt(args[3])).mapToObj(open).toList();
        System.out.println("ready");
        var calls = new ArrayList<CompletableFuture<Outcome>>();
        var value = Payload.opaque(new byte[Integer.parseInt(args[2])]);
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
            PortSession session = i < early.size() ? early.get(i) : open.apply(i);
            calls.add(session instanceof PortWriter w ? w.putAsync(value) : ((PortReader) session).takeAsync());
            if (session instanceof PortReader r) calls.get(i).thenAccept(taken -> r.acknowledge(taken.seq()));
            Thread.sleep(50);
        }
        calls.forEach(call -> System.out.println(call.join() instanceof Outcome.Completed));""",
    "python": """
import asyncio, sys, tidelock, tidelock.aio
puts, count, size, first = sys.argv[1] == "put", *map(int, sys.argv[2:])
async def main():
    cluster = tidelock.aio.connect()
    open = lambda i: cluster.writer("scans/in", f"s{i}") if puts else cluster.reader("scans/out", f"s{i}")
    early, calls = [await open(i) for i in range(first)], []
    print("ready")
    for i in range(count):
        session = early[i] if i < first else await open(i)
        calls.append(asyncio.create_task(session.put(bytes(size)) if puts else session.take()))
        await asyncio.sleep(0.05)
    for call in calls:
        print(str(isinstance(await call, tidelock.Completed)).lower())
asyncio.run(main())""",
    "typescript": """
import { connect } from "tidelock";
import { setTimeout as sleep } from "node:timers/promises";
const puts = process.argv[2] === "put", [count, size, first] = process.argv.slice(3).map(Number);
const cluster = connect(), early = [], calls = [];
const open = (i) => cluster[puts ? "writer" : "reader"](puts ? "scans/in" : "scans/out", { client: `s${i}` });
for (let i = 0; i < first; i++) early.push(await open(i));
console.log("ready");
for (let i = 0; i < count; i++) {
  const session = early[i] ?? (await open(i));
  calls.push(puts ? session.put(new Uint8Array(size)) : session.take());
  await sleep(50);
}
for (const call of calls) console.log(String((await call).outcome === "completed"));
process.exit(0);""",
}


def case() -> Verdict:
    ways = "put", "take"
    args = options(writers=12, kb=2000, mbit=10.0, language=services.LANGUAGES, way=ways, late=False, apart=False)
    size = args.kb * 1000
    with NarrowClients(args.mbit) as c:
        c.deploy("scans", QUEUE if args.way == "put" else VARIABLE, parts="import reo.variable;")
        if args.way == "take":
            c.put("scans/in", "scanner", 1, "x" * size).check()
        source = PROGRAMS["java"].replace("cluster.", "Tidelock.connect().") if args.apart else PROGRAMS[args.language]
        program = services.command(c, args.language, source)
        service = services.start(c, program, args.way, args.writers, size, 1 if args.late else args.writers)
        require(services.hear(service) == "ready", "the service did not start")
        began, c.connections = now(), 0
        with suppress(subprocess.TimeoutExpired):
            service.wait(max(60, (3 if args.apart else 1.5 * args.writers) * size * 8 / args.mbit / 1e6))
        service.kill()
        out, errors = service.communicate()
        heard, crossed = out.split().count("true"), sum(c.sent) + sum(c.received)
        figure = f"{heard} of {args.writers} completed in {now() - began:.0f} s; {crossed / 1e6:.1f} MB crossed"
        figure += f", with {c.connections} new connections {errors[-500:] if service.returncode > 0 else ''}"
        return heard == args.writers and crossed < 1.1 * args.writers * size, figure


if __name__ == "__main__":
    run(case)
