#!/usr/bin/env python3
"""A rejected value also fails the puts behind it (docs/clients.md, Outcomes), also those that wait for room in the
window. Otherwise they take its number, and a writer that sends record n as seq n doubles a record when it goes on.

--way example: the shipped write_file.py sends a file with one torn line to a queue with a slow reader, and is run again
after its error. No line may arrive twice. The other ways make ten puts with a window of four, of which the fourth is
not JSON. None behind it may happen. With --control, the bad value is not the last in its window."""

import json
import time
from collections import Counter

from harness.cluster import QUEUE, Cluster, Verdict, finish, options, require, run, say
from harness.services import example, execute, start

LINES, WINDOW, PLACES = 36_000, 32_768, 1_000
SERVICES = {
    "python": """
import asyncio, sys, tidelock, tidelock.aio
async def main():
    async with tidelock.aio.connect() as cluster:
        writer = await cluster.writer("q/in", "w", window=4)
        texts = ["{torn" if n == int(sys.argv[1]) else str(n) for n in range(1, 11)]
        puts = [writer.put(tidelock.Payload.json(text)) for text in texts]
        print(*(type(word).__name__ for word in await asyncio.gather(*puts, return_exceptions=True)))
asyncio.run(main())""",
    "typescript": """
import { connect, Payload } from "tidelock";
const cluster = connect();
const writer = await cluster.writer("q/in", { client: "w", window: 4 });
const texts = Array.from({ length: 10 }, (_, i) => (i + 1 === Number(process.argv[2]) ? "{torn" : String(i + 1)));
const words = await Promise.allSettled(texts.map((text) => writer.put(Payload.json(text))));
console.log(...words.map((word) => word.value?.outcome ?? word.reason.code));
await cluster.close();""",
    "java": """
    try (Tidelock cluster = Tidelock.connect()) {
        PortWriter writer = cluster.writer("q/in", SessionOptions.named("w").withWindow(4));
        List<CompletableFuture<Outcome>> puts = new ArrayList<>();
        try {
            for (int n = 1; n <= 10; n++) {
                puts.add(writer.putAsync(Payload.json(n == Integer.parseInt(args[0]) ? "{torn" : String.valueOf(n))));
            }
        } catch (TidelockException e) {
            System.out.print("a call threw " + e.code() + "; ");
        }
        for (var put : puts) System.out.print(put.handle((o, e) -> o == null ? "error " : "completed ").join());
    }""",
}


def through_example(c: Cluster, control: bool) -> Verdict:
    torn = 500 if control else WINDOW + PLACES + 20
    lines = [f'{{"n": {n}' + "}" * (n != torn) for n in range(1, LINES + 1)]
    words = [*example(c, "python", "write_file"), "q/in", c.file("orders.jsonl", "\n".join(lines) + "\n")]
    first = start(c, words)
    time.sleep(4)
    taken = []
    for seq in range(1, 41):
        taken.append(c.take("q/out", "slow", seq).check().value["n"])
        time.sleep(0.1)
    with c.file("taken", "").open("w") as sink:
        rest = c.start("take", "q/out", "--follow", "--timeout", "5s", stdout=sink)
        results = [finish(first, 60), finish(start(c, words), 60)]
        finish(rest, 60)
    for result in results:
        say(f"exit {result.code}:", result.err.splitlines()[0], "|", result.last_line[:120])
    taken += [json.loads(line)["n"] for line in (c.root / "taken").read_text().splitlines()]
    require(len(taken) >= torn - 1, f"only {len(taken)} lines came")
    twice = [n for n, count in Counter(taken).items() if count > 1]
    return not twice, f"{sum(n > torn for n in set(taken))} lines passed the torn one; delivered twice: {twice}"


def case() -> Verdict:
    args = options(way=("example", *SERVICES), control=False)
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        if args.way == "example":
            return through_example(c, args.control)
        torn = 2 if args.control else 4
        say(execute(c, args.way, SERVICES[args.way], torn).check().out.strip())
        behind = [n for n in c.drain("q/out")[0] if n > torn]
        return not behind, f"puts behind the rejected value that happened: {behind}"


if __name__ == "__main__":
    run(case)
