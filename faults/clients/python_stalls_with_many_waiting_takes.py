#!/usr/bin/env python3
"""A process with thousands of waiting takes gets an item in time, in every library.

One asyncio program opens 3,000 named readers, 3 ms apart, and each waits in `take()`. No server fails. After 15 s,
one item a second is put for 20 s. Each must reach a reader within 5 s. With --control there are 1,000 readers."""

import time

from harness import services
from harness.cluster import QUEUE, Cluster, Verdict, options, require, run

ITEMS = 20
SOURCES = {
    "python": """
import asyncio, sys, time, tidelock.aio
async def read(cluster, n):
    await asyncio.sleep(n * 0.003)
    reader = await cluster.reader("q/out", f"r{n}")
    print("open")
    while True:
        taken = await reader.take()
        print("got", time.time() - taken.item.parse())
        reader.acknowledge(taken)
async def main():
    cluster = tidelock.aio.connect()
    await asyncio.gather(*(read(cluster, n) for n in range(int(sys.argv[1]))))
asyncio.run(main())
""",
    "typescript": """
import { connect } from "tidelock";
import { setTimeout as sleep } from "node:timers/promises";
const cluster = connect();
await Promise.all(Array.from({ length: Number(process.argv[2]) }, async (_, n) => {
  await sleep(n * 3);
  const reader = await cluster.reader("q/out", { client: "r" + n });
  console.log("open");
  for (;;) {
    const taken = await reader.take();
    console.log("got", Date.now() / 1000 - taken.item.parse());
    reader.acknowledge(taken);
  }
}));
""",
}


def case() -> Verdict:
    args = options(control=False, readers=3000, language=("python", "typescript"))
    readers = 1000 if args.control else args.readers
    with Cluster(3) as c:
        c.deploy("q", QUEUE)
        words = services.command(c, args.language, SOURCES[args.language])
        with open(record := c.root / "record", "w") as sink:
            program = services.start(c, words, readers, stdout=sink, stderr=None)
        time.sleep(15)
        for seq in range(1, ITEMS + 1):
            c.put("q/in", "crane", seq, time.time()).check()
            time.sleep(1)
        time.sleep(5)
        require(program.poll() is None, "the program has ended")
        lines = record.read_text().split("\n")[:-1]
    waits = [float(line.split()[1]) for line in lines if line.startswith("got")]
    timely = sum(wait < 5 for wait in waits)
    opened = f"after 40 s, {lines.count('open')} of {readers} readers are open"
    got = f"{len(waits)} of {ITEMS} items came, {timely} within 5 s; the longest wait was {max(waits, default=0):.1f} s"
    return timely == ITEMS, f"{opened}. {got}"


if __name__ == "__main__":
    run(case)
