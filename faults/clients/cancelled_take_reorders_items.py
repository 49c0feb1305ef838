#!/usr/bin/env python3
"""docs/clients.md: "Items go to callers in the order of their calls", and a cancelled take's item goes to the next.

A reader has several takes under way. While it is busy with the first item it cancels the second call. That either
gives its item to the next caller, or is too late and leaves the future with it. The calls must get the items in order,
so that the documented ledger, which skips a `seq` at or below its last, has all of them. With `--control` the cancel
comes before the items do."""

from harness.cluster import QUEUE, Cluster, Verdict, options, run, say
from harness.services import execute

PROGRAMS = {
    "java": """
        Tidelock cluster = Tidelock.connect();
        PortReader reader = cluster.reader("java/out", "ledger");
        PortWriter writer = cluster.writer("java/in");
        List<Long> heard = new CopyOnWriteArrayList<>();
        var first = reader.takeAsync().thenAccept(taken -> {
            heard.add(taken.seq());
            java.util.concurrent.locks.LockSupport.parkNanos(2_000_000_000L);
        });
        var second = reader.takeAsync();
        var third = reader.takeAsync();
        if (args[0].equals("True")) second.cancel(false);
        for (int item = 1; item <= 3; item++) writer.put(Payload.json("" + item));
        Thread.sleep(500);
        boolean cancelled = second.cancel(false);
        first.join();
        if (!cancelled) heard.add(second.getNow(null).seq());
        heard.add(third.join().seq());
        if (cancelled) heard.add(reader.take().seq());
        heard.forEach(System.out::println);""",
    "python": """
import asyncio, sys, time, tidelock, tidelock.aio
async def main():
    reader = await tidelock.aio.connect().reader("python/out", "ledger")
    writer = tidelock.connect().writer("python/in")
    writer.put(1)
    print((await reader.take()).seq)
    second, third = asyncio.create_task(reader.take()), asyncio.create_task(reader.take())
    await asyncio.sleep(0.1)
    if sys.argv[1] == "True":
        second.cancel()
        await asyncio.sleep(0.1)
    writer.put(2), writer.put(3)
    time.sleep(0.5)  # It saves the first item, without yielding.
    second.cancel()
    print((await third).seq)
    assert second.cancelled()
    print((await reader.take()).seq)
asyncio.run(main())""",
}


def case() -> Verdict:
    args = options(control=False)
    heard = {}
    with Cluster() as c:
        for language, program in PROGRAMS.items():
            c.deploy(language, QUEUE)
            heard[language] = [int(seq) for seq in execute(c, language, program, args.control).check().out.split()]
            say(language, heard[language])
    return all(seqs == [1, 2, 3] for seqs in heard.values()), f"in the order of their calls, callers got {heard}"


if __name__ == "__main__":
    run(case)
