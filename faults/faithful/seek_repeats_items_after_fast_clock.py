#!/usr/bin/env python3
"""After a seek to `oldest` a subscriber gets every item once and in order (L1, L7), also if one was misdated (decision
8).

A log gets offset 0 on a clock an hour ahead, and 1 to 3 on the right one. A subscriber takes the four, acknowledges
none, and seeks to `oldest`. It must get 0, 1, 2, 3. With --control the clock is always right. """

import json

from harness.cluster import Verdict, options, require, run
from harness.histories import wrong_clock
from harness.servers_by_hand import ByHand


def case() -> Verdict:
    chosen = options(control=False)
    with ByHand(heap="256m") as c:

        def launch(environment: dict[str, str]) -> None:
            c.environment = environment
            c.launch(0, [])
            require(c.becomes_healthy(1), c.waits())

        launch({} if chosen.control else wrong_clock("+1h"))
        c.deploy("gate", '(in, out) { log<"7d", 1000>(in, out) }')
        c.put("gate/in", "crane", 1, "first").check()
        c.stop(0)
        launch({})
        for seq in 2, 3, 4:
            c.put("gate/in", "crane", seq, "later").check()
        for seq in 1, 2, 3, 4:
            c.take("gate/out", "audit", seq).check()
        seek = c.cli("seek", "gate/out", "--client", "audit", "--to", "oldest").check()
        rest = c.cli("take", "gate/out", "--client", "audit", "--follow", "--timeout", "2s")
    got = [json.loads(line)["offset"] for line in rest.out.splitlines()]
    return got == [0, 1, 2, 3], f"the seek said {seek.text!r}, and gave the offsets {got}"


if __name__ == "__main__":
    run(case)
