#!/usr/bin/env python3
"""A late copy of a request must do nothing (docs/api.md, Generations).

A reader resumes and takes. A copy of its `resume` then arrives, and the take must still get the next item. With
`--control` that `resume` names the generation that it replaces."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.open_requests import Sent


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(1, "512m") as c:
        c.deploy("q", QUEUE)
        name = {"port": "q/out", "client": "reader"}
        before = c.call("resume", name).check().body["generation"]
        fields = {"generation": before} if control else {}
        c.call("resume", name | fields).check()
        take = Sent(c, 0, "take", "q/out", "reader", seq=1)
        time.sleep(0.5)
        Sent(c, 0, "resume", "q/out", "reader", **fields).answer()
        c.put("q/in", "w", 1, "item").check()
        answer = take.answer()
    return answer.ok, f"the take got {answer}"


if __name__ == "__main__":
    run(case)
