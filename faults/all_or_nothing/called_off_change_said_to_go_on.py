#!/usr/bin/env python3
"""A command that says "is recorded, and will go on when it can" is right.

A queue runs at a site of its own, which is cut off once an `undeploy` has begun, and returns after the answer. If that
said that the change will go on, the queue must end undeployed. With --control nothing is cut off.
"""

import time

from harness.cluster import QUEUE, Verdict, background, options, run, say, until
from harness.sites import Sites


def case() -> Verdict:
    control = options(control=False).control
    with Sites("--sites", "a,b", "--rtt", "a-b=300ms", size=6, heap="256m") as c:

        def states() -> list[str]:
            return [connector["state"] for connector in c.call("status", {}).check().body["connectors"]]

        c.deploy("q", QUEUE, '[{nodes: "*", site: b, durability: site}]')
        copies = [c.index(server) for server in c.fragment("q")["copies"]]
        version = c.as_it_is("q")
        command = background(lambda: c.call("undeploy", {"name": "q"} | version))
        time.sleep(0.7)  # Its first look takes one round trip, and its decision five.
        for server in () if control else copies:
            c.fail("pause", server)
        say("undeploy:", answer := command.result())
        c.heal()
        ended = until(lambda: not states(), 15)
        return ended or "will go on" not in str(answer), f"15 s after the site returned, the states are {states()}"


if __name__ == "__main__":
    run(case)
