#!/usr/bin/env python3
"""A backlog that outgrows the heaps is backed up, changes by a tenth at each end, and is backed up again. The second
backup sends little. With a chunk or the newest manifest gone, the folder is refused. Whole, it is restored into another
number of servers, which are all killed at once. The backlog then drains whole and in order."""

import json
import tempfile
from pathlib import Path

from harness.cluster import Cluster, Verdict, now, options, run, say
from harness.long_queue import LongQueue


def case() -> Verdict:
    args = options(megabytes=300, servers=1)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with Cluster(heap="256m") as c:
            queue = LongQueue(c)
            queue.fill(args.megabytes)
            began = now()
            first = json.loads(c.cli("backup", folder, "--json").check().out)["sentBytes"]
            say(f"the backup took {first / (now() - began) / 2**20:.0f} MiB/s")
            queue.drain(queue.put // 10)
            queue.fill(args.megabytes // 10)
            second = json.loads(c.cli("backup", folder, "--json").check().out)["sentBytes"]
        if second > first / 4:
            return False, f"the second backup sent {second} bytes, and the first {first}"
        with Cluster(size=args.servers, heap="256m") as c:
            newest = max(folder.glob("backup-*.json"))
            chunk = next(name for shard in json.loads(newest.read_text())["shards"] for name in shard["backlog"])
            for file in newest, folder / "chunks" / chunk[:2] / chunk:
                aside = file.rename(folder / "aside")
                if c.cli("backup", folder, "--verify").code != 1 or c.cli("restore", folder).code != 1:
                    return False, f"the folder was not refused without {file.name}"
                aside.rename(file)
            began = now()
            c.cli("restore", folder).check()
            say(f"the restore took {first / (now() - began) / 2**20:.0f} MiB/s")
            for server in range(args.servers):
                c.stop(server, "kill")
            c.up().check()
            queue.follow(c)
            return queue.drain(), f"{queue.figure()}; the second backup sent {100 * second / first:.0f}% of the first"


if __name__ == "__main__":
    run(case)
