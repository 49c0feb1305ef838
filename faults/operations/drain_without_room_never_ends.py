#!/usr/bin/env python3
"""A drain that cannot finish is refused, ends by itself, or `status` names the command that ends it (decision 20).
Needs root.

Four servers keep three copies of a queue of 120 MB. The one without a copy has a volume with too little room for
it. One of the others is drained. With --control the volume has room.
"""

import shutil
import time

from harness.backlogs import QUEUE, fill
from harness.cluster import Cluster, Verdict, options, run, say, until
from harness.volumes import own_volume, system


def case() -> Verdict:
    control = options(control=False).control
    with Cluster(4, "384m") as c:
        c.await_health()
        c.deploy("q", QUEUE)
        number = c.fragment("q")["shard"]
        copies = next(row for row in c.call("status", {}).check().body["shards"] if row["id"] == number)["copies"]
        spare = next(index for index, server in enumerate(c.servers) if server.id not in copies)
        with own_volume(c, spare, 800) as volume:
            fill(c, "q/in", range(1200), 100_000)
            if not control:
                system("fallocate", "--length", shutil.disk_usage(volume).free - 160_000_000, volume / "other-program")
            time.sleep(8)
            drain = c.start("drain", copies[-1])
            ended = until(lambda: drain.poll() is not None, 40)
            status = c.cli("status", "--check")
            say(status.text)
            if ended:
                return True, f"the drain exits with {drain.returncode}: {drain.communicate()}"
            return "--undo" in status.text, f"the drain still waits after 40 s; status --check exits with {status.code}"


if __name__ == "__main__":
    run(case)
