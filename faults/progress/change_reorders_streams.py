#!/usr/bin/env python3
"""A library's put keeps its place through a change, at a port that saves no requests.

It has waited for 2 s when a younger put comes over HTTP. A take waits too, and a change lets them flow. The library's
process stands still from before the change until 0.4 s after the new ports have opened, as if it were far away.
With `--control` it does not."""

import signal
import time

from harness import services
from harness.cluster import Cluster, Verdict, background, now, options, require_in_time, run

BODY = "(in, out, %s) { sync(in, out) %s }"
SERVICES = {
    "python": """
import tidelock
writer = tidelock.connect().writer("m/in", "old")
print("open")
writer.put("old")
""",
    "java": """
        var writer = Tidelock.connect().writer("m/in", SessionOptions.named("old"));
        System.out.println("open");
        writer.put(Payload.json("\\"old\\""));""",
    "typescript": """
import { connect } from "tidelock";
const writer = await connect().writer("m/in", { client: "old" });
console.log("open");
await writer.put("old");""",
}


def case() -> Verdict:
    args = options(control=False, language=tuple(SERVICES))
    with Cluster(heap="256m") as c:
        c.deploy("m", BODY % ("gate", "syncdrain(gate, in)"))
        old = services.start(c, services.command(c, args.language, SERVICES[args.language]))
        services.hear(old)
        time.sleep(2)
        c.ask(0, "m/in", 1, 30, "young")
        take = c.ask(0, "m/out", 1, 30)
        if not args.control:
            old.send_signal(signal.SIGSTOP)
        change = background(lambda: c.try_deploy("m", BODY % ("spare", "syncdrain(spare, spare)"), "--yes").check())
        unchanged_at = now()
        while not change.done():
            asked = now()
            if "spare" in str(c.call("describe", {"connector": "m"}).body.get("ends")):
                break
            unchanged_at = asked
            time.sleep(0.01)
        time.sleep(0.4)
        old.send_signal(signal.SIGCONT)
        change.result()
        first = take.result().check().value
        # A change waits 1 s for the streams that it has ended. Whoever comes later may be passed.
        require_in_time(first == "old" or take.result().at < unchanged_at + 0.9, "the library was away for too long")
    return first == "old", f"the take got the {first} item"


if __name__ == "__main__":
    run(case)
