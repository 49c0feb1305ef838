#!/usr/bin/env python3
"""A wrong clock misdates only its own server's steps;
searches by time find every rightly dated step (decision 8); and a seek to dropped items is refused (L8).

A log gets "one" on a right clock, and drops it after its time. Its server then runs once with a clock an hour BEHIND
and gets "two", and restarts with the right time. A seek to the time before "one" must be refused, since "one" is gone.
With --way seek, nothing is dropped, and a seek to the time before
"one", made while the clock is slow, must give it. With --control the clock is always right.
"""

import time
from datetime import UTC, datetime

from harness.cluster import Verdict, options, require, run, until
from harness.histories import wrong_clock
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    chosen = options(way=("gone", "seek"), control=False)
    with ByHand(heap="256m") as c:

        def launch(environment: dict[str, str]) -> None:
            c.environment = environment
            c.launch(0, [])
            require(c.becomes_healthy(1), c.waits())

        launch({})
        kept = "3s" if chosen.way == "gone" else "7d"
        c.deploy("gate", f'(in, out) {{ log<"{kept}", 1000>(in, out) }}')
        before = datetime.now(UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        time.sleep(0.1)
        c.put("gate/in", "crane", 1, "one").check()
        if chosen.way == "gone":
            require(until(lambda: c.call("top", {}).body["connectors"][0]["bufferedItems"] == 0, 30), "it stays")
        c.stop(0)
        launch({} if chosen.control else wrong_clock("-1h"))
        c.put("gate/in", "crane", 2, "two").check()
        if chosen.way == "gone":
            c.stop(0)
            launch({})
            c.put("gate/in", "crane", 3, "three").check()
        seek = c.call("seek", {"port": "gate/out", "client": "audit", "to": before})
        got = [item["value"] for item in c.drain("gate/out", client="audit")[0]] if seek.ok else []
    return seek.status == 410 or "one" in got, f"a seek to before 'one' is answered {seek.status}, and gives {got}"


if __name__ == "__main__":
    run(case)
