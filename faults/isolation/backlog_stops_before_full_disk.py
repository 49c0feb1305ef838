#!/usr/bin/env python3
"""One follower has a disk of 900 MB, and a writer offers 1,000 MB. It is held back before the disk is full, and
`status` and `why` say so. A smaller backlog still grows, and a third connector passes 600 MB. No copy stops, and
everything arrives once a reader comes. Needs root and loop devices."""

import shutil

from harness import volumes
from harness.cluster import Cluster, Verdict, finish, run, say
from harness.long_queue import LongQueue


def case() -> Verdict:
    with Cluster(heap="256m") as c, volumes.own_volume(c, 1, 900) as volume:
        large = LongQueue(c)
        writer = large.overfill(1000)
        figure = f"held at {large.megabytes():.0f} MB with {shutil.disk_usage(volume).free / 1e6:.0f} MB free"
        say(*(texts := large.explanations()))
        if not c.healthy() or not all("disk" in text for text in texts):
            return False, f"{figure}; a copy has stopped, or status or why does not name the limit"
        small = LongQueue(c, name="small")
        small.fill(10)
        c.churn(c.queue_on(0), 600)
        whole = small.drain() and large.drain() and finish(writer).code == 0
        return whole and "No space left" not in c.servers[1].log.read_text(), f"{figure}; {large.figure()}"


if __name__ == "__main__":
    run(case)
