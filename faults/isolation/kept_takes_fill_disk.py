#!/usr/bin/env python3
"""One follower has a disk of 700 MB, and a reader takes items of 1 MB from a short queue without saying `done`. It is
held back before the disk is full, another connector goes on, and so does the reader once it says `done`. Needs root
and loop devices."""

import shutil

from harness import volumes
from harness.cluster import Cluster, Verdict, run
from harness.long_queue import keep_takes, large_item


def case() -> Verdict:
    with Cluster(heap="256m") as c, volumes.own_volume(c, 1, 700) as volume:
        c.deploy("q", "(in, out) { fifo<4>(in, out) }", c.site_of(0))
        kept = keep_takes(c, "q", 750)
        figure = f"{kept} takes were kept, with {shutil.disk_usage(volume).free / 1e6:.0f} MB free"
        c.churn(c.queue_on(0), 100)
        if "No space left" in c.servers[1].log.read_text():
            return False, f"the disk filled up; {figure}"
        held_back = c.take("q/out", "reader", kept + 1, done=kept)
        return held_back.ok and held_back.body["value"] == large_item(kept + 1), figure


if __name__ == "__main__":
    run(case)
