#!/usr/bin/env python3
""""`cancel()` has all waiting operations refused". A writer at another port is blocked, and has used up the
server's memory for unanswered puts. A service starts 250 puts of 100 KB at a port where nobody takes, and cancels.
A reader comes 4 s later, and must get nothing. With `--control` no other writer is blocked.
With `--answers`, every put must also have been told by then."""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.port_stream import Stream, connect, puts
from harness.services import command, hear, start, tell

PROGRAMS = {
    "python": """
import asyncio, sys, time, tidelock.aio
async def main():
    writer = await tidelock.aio.connect().writer("meet/in", "orders")
    puts = [asyncio.create_task(writer.put([number, "x" * 100_000])) for number in range(250)]
    await asyncio.sleep(2)
    writer.cancel()
    print("cancelled")
    await asyncio.to_thread(input)
    print(sum(put.done() for put in puts))
    await asyncio.to_thread(input)
    print(*(type(put.exception() or put.result()).__name__.lower() if put.done() else "waiting" for put in puts))
asyncio.run(main())""",
    "java": """
        var writer = Tidelock.connect(ClusterOptions.fromEnvironment()).writer("meet/in");
        var puts = new ArrayList<CompletableFuture<Outcome>>();
        var rest = ",\\"" + "x".repeat(100_000) + "\\"]";
        for (int n = 0; n < 250; n++) puts.add(writer.putAsync(Payload.json("[" + n + rest)));
        Thread.sleep(2000);
        writer.cancel();
        System.out.println("cancelled");
        System.in.read();
        System.out.println(puts.stream().filter(Future::isDone).count());
        System.in.read();
        for (var put : puts) System.out.print(put.isDone() ? put.get().getClass().getSimpleName() + " " : "waiting ");
        System.out.println();""",
}


def case() -> Verdict:
    args = options(control=False, answers=False, language=("python", "java"), heap="512m", seconds=4)
    with Cluster(heap=args.heap) as c:
        c.deploy("meet", "(in, out, in2, out2) { sync(in, out) sync(in2, out2) }", c.site_of(0))
        hog = Stream(connect(c.servers[c.leader("meet")].address), "meet/in2", "hog")
        for seq in range(1, 1 if args.control else 400):
            hog.send(puts(seq, [b'"' + b"x" * 200_000 + b'"']))
        time.sleep(2)
        service = start(c, command(c, args.language, PROGRAMS[args.language]))
        hear(service)
        time.sleep(args.seconds)
        tell(service)
        say(f"{args.seconds} s after the cancel, {hear(service)} of 250 puts had an answer")
        delivered = [number for number, _ in c.drain("meet/out")[0]]
        tell(service)
        told = hear(service).split()
        say(f"told {({word: told.count(word) for word in told})}, delivered {delivered[:20]}")
        hog.close()
    if args.answers and "waiting" in told:
        return False, f"{told.count('waiting')} cancelled puts still wait"
    return not delivered, f"{len(delivered)} cancelled puts happened over {args.seconds} s later"


if __name__ == "__main__":
    run(case)
