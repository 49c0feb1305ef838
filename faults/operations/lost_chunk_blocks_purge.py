#!/usr/bin/env python3
"""A chunk is lost on every copy, and the connector is then changed. `purge`, which `status` advises,
must still work."""

from harness.cluster import Cluster, Verdict, require, run, until
from harness.long_queue import LongQueue, chunks


def case() -> Verdict:
    with Cluster(heap="256m") as c:
        queue = LongQueue(c)
        queue.fill(60)
        c.await_health()
        lost = min(set.intersection(*({file.name for file in chunks(c, server)} for server in range(3))))
        for file in [file for server in range(3) for file in chunks(c, server) if file.name == lost]:
            file.unlink()
        require(until(lambda: c.metric("lost_chunks"), 60), "the loss was not noticed")
        c.try_deploy(queue.name, "(in, out) { fifo<2000000>(in, out) }", "--yes", rules=c.site_of(1)).check()
        purge = c.cli("purge", queue.name, "in->out", "--yes")
        return purge.code == 0 and until(c.healthy, 60), purge.last_line


if __name__ == "__main__":
    run(case)
