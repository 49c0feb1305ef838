#!/usr/bin/env python3
"""A late copy of a `resume` does nothing if it names the generation that it replaces. Without that it counts as a
restart of the client, and ends its requests with no item lost (docs/api.md, Generations).

A reader resumes and takes, and a copy of its `resume` then arrives. With `--named` the take must get the next item.
Otherwise it must not, and the item must go to the first take of the copy's generation."""

import time

from harness.cluster import QUEUE, Cluster, Verdict, options, run
from harness.open_requests import Sent


def case() -> Verdict:
    named = options(named=False).named
    with Cluster(1, "512m") as c:
        c.deploy("q", QUEUE)
        name = {"port": "q/out", "client": "reader"}
        before = c.call("resume", name).check().body["generation"]
        fields = {"generation": before} if named else {}
        c.call("resume", name | fields).check()
        take = Sent(c, 0, "take", "q/out", "reader", seq=1)
        time.sleep(0.5)
        copy = Sent(c, 0, "resume", "q/out", "reader", **fields).answer()
        c.put("q/in", "w", 1, "item").check()
        answer = take.answer()
        if named:
            return answer.ok and copy.status == 412, f"the take got {answer}, and the copy {copy}"
        again = c.take("q/out", "reader", 1, generation=copy.check().body["generation"])
    ended = answer.outcome == "unknown" and "has resumed" in answer.body["reason"]
    right = ended and again.ok and again.value == "item"
    return right, f"the take got {answer}, and the next generation's {again}"


if __name__ == "__main__":
    run(case)
