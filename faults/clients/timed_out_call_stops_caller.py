#!/usr/bin/env python3
"""A caller goes on after a call has timed out in an outage, in every library.

The only server is paused for 4 s, and one call with a timeout of 1 s throws NoReply, as the manual says. The server
goes on, and the same caller makes 70,000 more calls. Each must return its reply. With --control the server is not
paused."""

import time

from harness import services
from harness.cluster import Cluster, Verdict, finish, options, require, run

ECHO = """(ask, reply, unclaimed) {
  stamp(ask, asked)
  mailbox<"value.client", "1d", 100000>(asked, reply, unclaimed)
}"""

SOURCES = {
    "python": """
import asyncio, sys, tidelock, tidelock.aio
async def main():
    async with tidelock.aio.connect() as cluster:
        caller = await cluster.caller("echo/ask", "echo/reply", "acme-1")
        await caller.call(0)
        print("ready")
        await asyncio.to_thread(sys.stdin.readline)
        try:
            await caller.call(0, timeout=1)
            print("answered")
        except tidelock.NoReplyError as error:
            print(error)
        await asyncio.to_thread(sys.stdin.readline)
        failures = []
        for _ in range(140):
            replies = await asyncio.gather(*(caller.call(n) for n in range(500)), return_exceptions=True)
            failures += [each for each in replies if isinstance(each, Exception)]
        await asyncio.sleep(3)
        last, = await asyncio.gather(caller.call(1), return_exceptions=True)
        print(len(failures), "failed; one more, 3 s later:", repr(last) if isinstance(last, Exception) else "answered")
asyncio.run(main())
""",
    "typescript": """
import { connect } from "tidelock";
import { once } from "node:events";
const cluster = connect();
const caller = await cluster.caller("echo/ask", "echo/reply", "acme-1");
await caller.call(0);
console.log("ready");
await once(process.stdin, "data");
console.log(await caller.call(0, { timeoutMs: 1000 }).then(() => "answered", (error) => error.message));
await once(process.stdin, "data");
let failures = 0;
for (let round = 0; round < 140; round++) {
  const replies = await Promise.allSettled(Array.from({ length: 500 }, (_, n) => caller.call(n)));
  failures += replies.filter((each) => each.status === "rejected").length;
}
await new Promise((resolve) => setTimeout(resolve, 3000));
console.log(failures + " failed; one more, 3 s later:", await caller.call(1).then(() => "answered", String));
await cluster.close();
process.exit(0);
""",
    "java": """
try (Tidelock cluster = Tidelock.connect(); Caller caller = cluster.caller("echo/ask", "echo/reply", "acme-1")) {
    Scanner lines = new Scanner(System.in);
    caller.call(Payload.json("0"));
    System.out.println("ready");
    lines.nextLine();
    try {
        caller.call(Payload.json("0"), Duration.ofSeconds(1));
        System.out.println("answered");
    } catch (NoReplyException e) {
        System.out.println(e.getMessage());
    }
    lines.nextLine();
    int failures = 0;
    for (int round = 0; round < 140; round++) {
        List<CompletableFuture<Payload>> replies = new ArrayList<>();
        for (int n = 0; n < 500; n++) replies.add(caller.callAsync(Payload.json("" + n)));
        for (var reply : replies) failures += reply.handle((value, error) -> error == null ? 0 : 1).join();
    }
    System.out.println(failures + " failed");
}
""",
}


def case() -> Verdict:
    args = options(control=False, language=("python", "typescript", "java"))
    with Cluster(1, heap="512m", faults=True) as c:
        c.deploy("echo", ECHO)
        program = services.start(c, services.command(c, args.language, SOURCES[args.language]))
        require(services.hear(program) == "ready", "the caller did not open")
        if not args.control:
            c.fail("pause", 0)
        services.tell(program)
        timed = services.hear(program)
        require(args.control or "no reply yet" in timed, timed)
        time.sleep(2)
        c.heal()
        services.tell(program)
        figure = services.hear(program)
        finish(program, 30)
    return figure.startswith("0 failed"), f"the timed call: {timed}. Of 70,000 later calls, {figure}"


if __name__ == "__main__":
    run(case)
