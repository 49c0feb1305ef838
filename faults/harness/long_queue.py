"""A queue that is too long for the servers' heaps, for the cases about chunk files."""

import json
import re
import subprocess
import time
from functools import partial
from pathlib import Path

from harness.cluster import Cluster, Json, finish, require, until

ITEM_BYTES = 10_000


def item(number: int) -> str:
    return json.dumps(f"{number:010}" * (ITEM_BYTES // 10))


class LongQueue:
    """A `fifo` whose items carry their numbers. Without rules it is at the first server's site."""

    BODY = "(in, out) { fifo<1000000000>(in, out) }"

    def __init__(self, cluster: Cluster, *args: object, name: str = "long", rules: str = "") -> None:
        self._cluster, self.name = cluster, name
        self.put = self.taken = 0
        self._rules = rules or cluster.site_of(0)
        self.deploy(*args)

    def deploy(self, *args: object) -> None:
        self._cluster.try_deploy(self.name, self.BODY, *args, rules=self._rules).check()

    def _start_writer(self, megabytes: int, *args: object) -> subprocess.Popen[str]:
        feed = self._cluster.root / f"{self.name}.jsonl"
        with feed.open("w") as lines:
            lines.writelines(item(self.put + n) + "\n" for n in range(megabytes * 1_000_000 // ITEM_BYTES))
        writer = self._cluster.start("put", f"{self.name}/in", *args, feed=feed)
        feed.unlink()
        return writer

    def fill(self, megabytes: int) -> None:
        for left in range(megabytes, 0, -1000):
            finish(self._start_writer(min(left, 1000), "--timeout", "60s")).check()
            self.put += min(left, 1000) * 1_000_000 // ITEM_BYTES

    def overfill(self, megabytes: int) -> subprocess.Popen[str]:
        """Starts a writer, and returns it once the queue has stopped growing."""
        writer = self._start_writer(megabytes)
        self.put += megabytes * 1_000_000 // ITEM_BYTES
        require(until(self.megabytes, 60), "the writer put nothing")
        before = 0.0
        while before != (before := self.megabytes()):
            time.sleep(3)
        return writer

    def status(self) -> Json:
        ask = partial(self._cluster.call, "status", {"connector": self.name})
        # The first call finds out if its connection was to a server that has since been killed.
        return dict((answer if (answer := ask()).ok else ask()).check().body["connectors"][0])

    def megabytes(self) -> float:
        return float(sum(buffer["fill"] or 0 for buffer in self.status()["buffers"]) * ITEM_BYTES / 1e6)

    def explanations(self) -> tuple[str, str]:
        """What `status` and `why` say of it."""
        return " ".join(self.status()["problems"]), self._cluster.cli("why", f"{self.name}/in").text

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

    def follow(self, cluster: Cluster) -> None:
        """It has been restored into that cluster."""
        self._cluster = cluster

    def figure(self) -> str:
        return f"{self.taken} of {self.put} items came in order"


def chunks(cluster: Cluster, server: int) -> list[Path]:
    """That server's chunk files, by name."""
    files = cluster.servers[server].data.glob("groups/shard-*/data/chunks/*")
    return sorted(file for file in files if re.fullmatch("[0-9a-f]{64}", file.name))


def large_item(seq: int) -> str:
    return f"{seq:010}" * 100_000


def keep_takes(cluster: Cluster, queue: str, most: int, via: int = 0) -> int:
    """Passes items of 1 MB to the client `reader`, which never says done. Gives how many came before one waited."""
    for seq in range(1, most + 1):
        cluster.put(f"{queue}/in", "writer", seq, large_item(seq), via, done=seq - 1).check()
        if not cluster.take(f"{queue}/out", "reader", seq, via, timeoutMs=10_000).ok:
            return seq - 1
    return most
