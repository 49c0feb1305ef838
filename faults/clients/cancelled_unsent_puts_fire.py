#!/usr/bin/env python3
""""`cancel()` has all waiting operations refused". While all servers are down, a service starts five puts and
cancels them. None may happen once the servers are back. With `--control` the queue is full and the servers stay up."""

import time

from harness.cluster import Cluster, Verdict, options, run, say
from harness.services import LANGUAGES, command, hear, start, tell

PROGRAMS = {
    "java": """
        PortWriter writer = Tidelock.connect().writer(args[0], "orders");
        System.out.println("open");
        System.in.read();
        List<CompletableFuture<Outcome>> puts = new ArrayList<>();
        for (int number = 0; number < 5; number++) puts.add(writer.putAsync(Payload.json("" + number)));
        Thread.sleep(500);
        writer.cancel();
        System.out.println("cancelled");
        System.out.println(puts.stream().map(put -> put.join().getClass().getSimpleName()).toList());""",
    "python": """
import sys, time, tidelock
writer = tidelock.connect().writer(sys.argv[1], "orders")
print("open")
input()
puts = [writer.submit(number) for number in range(5)]
time.sleep(0.5)
writer.cancel()
print("cancelled")
print(*(type(put.result()).__name__ for put in puts))""",
    "typescript": """
        import { once } from "node:events";
        import { setTimeout } from "node:timers/promises";
        import { connect } from "tidelock";
        const writer = await connect().writer(process.argv[2], { client: "orders" });
        console.log("open");
        await once(process.stdin, "data");
        const puts = [0, 1, 2, 3, 4].map((number) => writer.put(number));
        await setTimeout(500);
        writer.cancel();
        console.log("cancelled");
        console.log((await Promise.all(puts)).map((put) => put.outcome).join(" "));""",
}


def case() -> Verdict:
    args = options(control=False)
    late = {}
    with Cluster() as c:
        services = {}
        for language in LANGUAGES:
            c.deploy(language, "(in, out) { fifo<5>(in, out) }")
            for seq in range(1, 6 if args.control else 1):
                c.put(f"{language}/in", "filler", seq, "filler").check()
            services[language] = start(c, command(c, language, PROGRAMS[language]), f"{language}/in")
            hear(services[language])
        for server in range(0 if args.control else c.size):
            c.stop(server)
        time.sleep(1)
        for service in services.values():
            tell(service)
            hear(service)
        time.sleep(3)
        if not args.control:
            c.up().check()
        for language, service in services.items():
            told = hear(service)
            delivered = [item for item in c.drain(f"{language}/out")[0] if item != "filler"]
            say(f"{language}: told {told}, delivered {delivered}")
            late[language] = len(delivered)
    figure = ", ".join(f"{count} in {language}" for language, count in late.items())
    return not any(late.values()), f"of 5 cancelled puts, these happened over 3 s later: {figure}"


if __name__ == "__main__":
    run(case)
