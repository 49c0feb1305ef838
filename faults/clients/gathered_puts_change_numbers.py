#!/usr/bin/env python3
"""A rejected value also fails the puts behind it, and a writer that sends record n as seq n goes on at `next_seq`
(docs/clients.md; Python behaves the same). So no record may be skipped or arrive twice.

A named asyncio writer sends its records with `gather(*map(writer.put, records))`. The fourth of ten is over the limit
on a value, and the program is run again with that one mended. With `--control` the fourth is not JSON instead.
With `--way interrupt` all records are good, there are more than fit the window, and the first run gets Ctrl-C. Its
control gets SIGKILL.
"""

import signal
import time

from harness.cluster import Cluster, Verdict, finish, options, run, say
from harness.services import command, hear, start

SERVICE = """
import asyncio, sys, tidelock.aio
async def main(count, fourth):
    lines = [str(n) for n in range(1, int(count) + 1)]
    lines[3] = {"large": '"' + "x" * (3 << 20) + '"', "torn": "{torn", "good": "4"}[fourth]
    async with tidelock.aio.connect() as cluster:
        writer = await cluster.writer("q/in", "import")
        print("going on at record", writer.next_seq)
        await asyncio.gather(*(writer.put(tidelock.Payload.json(line)) for line in lines[writer.next_seq - 1:]))
asyncio.run(main(*sys.argv[1:]))"""


def case() -> Verdict:
    args = options(way=("large", "interrupt"), control=False)
    count = 10 if args.way == "large" else 100_000
    with Cluster(1, "512m") as c:
        c.deploy("q", "(in, out) { fifo<1000>(in, out) }")
        words = command(c, "python", SERVICE)
        fourth = "good" if args.way == "interrupt" else "torn" if args.control else "large"
        say(hear(first := start(c, words, count, fourth)))
        time.sleep(4)
        with open(c.root / "taken", "w") as sink:
            reader = c.start("take", "q/out", "--follow", "--timeout", "15s" if count > 10 else "5s", stdout=sink)
        if args.way == "interrupt":
            while (c.root / "taken").stat().st_size < 50_000:
                time.sleep(0.01)
            first.send_signal(signal.SIGKILL if args.control else signal.SIGINT)
        say(finish(first, 60).last_line)
        say(finish(start(c, words, count, "good"), 60).check().last_line)
        finish(reader).check()
        came = list(map(int, (c.root / "taken").read_text().split()))
    lost, doubled = count - len(set(came)), len(came) - len(set(came))
    return came == list(range(1, count + 1)), f"of {count} records, {lost} never came and {doubled} came twice"


run(case)
