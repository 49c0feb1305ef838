"""A queue that is too long for the servers' heaps, for the cases about chunk files."""

import json
import re
from pathlib import Path

from cluster import Cluster, Result

ITEM_BYTES = 10_000


def item(number: int) -> str:
    return json.dumps(f"{number:010}" * (ITEM_BYTES // 10))


class LongQueue:
    """A `fifo` on the shard of one server's site, whose items carry their numbers."""

    def __init__(self, cluster: Cluster, *args: object, name: str = "long", server: int = 0) -> None:
        self._cluster, self.name = cluster, name
        self.put = self.taken = 0
        cluster.try_deploy(name, "(in, out) { fifo<1000000>(in, out) }", *args, rules=cluster.site_of(server)).check()

    def offer(self, megabytes: int, *args: object) -> Result:
        """Runs `tidelock put`. The caller adds those that fired to `put`."""
        feed = self._cluster.root / f"{self.name}.jsonl"
        with feed.open("w") as lines:
            lines.writelines(item(self.put + n) + "\n" for n in range(megabytes * 1_000_000 // ITEM_BYTES))
        result = self._cluster.cli("put", f"{self.name}/in", *args, feed=feed)
        feed.unlink()
        return result

    def fill(self, megabytes: int) -> None:
        self.offer(megabytes).check()
        self.put += megabytes * 1_000_000 // ITEM_BYTES

    def drain(self, count: int | None = None) -> bool:
        """Takes so many, or all that are left. Says whether they came, unchanged and in order."""
        end = self.put if count is None else self.taken + count
        reader = self._cluster.start("take", f"{self.name}/out", "--count", end - self.taken, "--timeout", "30s")
        assert reader.stdout
        for line in reader.stdout:
            if line.strip() != item(self.taken):
                reader.kill()
                return False
            self.taken += 1
        return reader.wait() == 0 and self.taken == end

    def figure(self) -> str:
        return f"{self.taken} of {self.put} items came in order"


def chunks(cluster: Cluster, server: int) -> list[Path]:
    """That server's chunk files, by name."""
    files = cluster.servers[server].data.glob("groups/shard-*/data/chunks/*")
    return sorted(file for file in files if re.fullmatch("[0-9a-f]{64}", file.name))
