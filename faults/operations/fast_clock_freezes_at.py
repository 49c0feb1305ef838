#!/usr/bin/env python3
"""Once the clocks are right again, `at` is the time of day of a step, so a seek to a time and `history --since`,
`--until` and `--trim` find exactly their steps (docs/api.md, docs/history.md; docs/promises.md admits otherwise).

A server runs once with its clock 400 days ahead, by libfaketime, and a log with a history gets one item. It
restarts with the right time, and gets "before" and, 3 s later, "after". A seek to the time between them must give
"after", and `history --until` that time must have "before". With --control the clock is always right.
"""

import json
import time
from datetime import UTC, datetime

from harness.cluster import Verdict, options, require, run, say
from harness.histories import wrong_clock
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    chosen = options(control=False)
    with ByHand(heap="256m") as c:

        def launch(environment: dict[str, str]) -> None:
            c.environment = environment
            c.launch(0, [])
            require(c.becomes_healthy(1), c.waits())

        launch({} if chosen.control else wrong_clock("+400d"))
        c.try_deploy("gate", '(in, out) { log<"7d", 1000>(in, out) }', "--history", "30d").check()
        c.put("gate/in", "crane", 1, "early").check()
        c.stop(0)
        launch({})
        c.put("gate/in", "crane", 2, "before").check()
        time.sleep(1.5)
        between = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        time.sleep(1.5)
        c.put("gate/in", "crane", 3, "after").check()
        steps = json.loads(c.cli("history", "gate", "--until", between, "--json").check().out)["steps"]
        earlier = [step["operations"][0]["value"] for step in steps]
        c.call("seek", {"port": "gate/out", "client": "audit", "to": between}).check()
        items = c.drain("gate/out", client="audit")[0]
        say(f"the time is {between}, and the seek gives", *items, sep="\n")
        say("status --check exits with", c.cli("status", "--check").code)
    sought = [item["value"] for item in items]
    right = "before" not in sought and "after" in sought and "before" in earlier
    return right, f"the seek gives {sought}, the last at {items[-1]['at']}; `history --until` gives {earlier}"


if __name__ == "__main__":
    run(case)
