"""A queue whose port loses tombstones, while a paused follower holds a put of the client "crane"."""

import os
import signal
import time
from functools import partial

from harness.cluster import QUEUE, Cluster, Verdict, background, say
from harness.open_requests import Sent

PORT = "queue/in"
THREADS = 50


class CrowdedPort:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        cluster.deploy("queue", QUEUE)
        cluster.await_health()
        self.leader = cluster.leader("queue")
        self._follower, self._third = cluster.others(self.leader)

    def crowd(self, names: int, erased: bool = False) -> None:
        """So many other clients resume, and perhaps erase their names."""

        def come(thread: int) -> None:
            for number in range(thread, names, THREADS):
                self._cluster.call("resume", name := {"port": PORT, "client": f"other{number}"}, self.leader).check()
                if erased:
                    self._cluster.call("forget", name, self.leader).check()

        for others in [background(partial(come, thread)) for thread in range(THREADS)]:
            others.result()

    def hold_put(self) -> Sent:
        self._cluster.fail("pause", self._follower)
        time.sleep(0.05)
        held = Sent(self._cluster, self._follower, "put", PORT, "crane", seq=1, value="item")
        time.sleep(1)
        return held

    def move(self) -> None:
        to = self._cluster.servers[self._third].id
        self._cluster.call("move", {"connector": "queue", "to": to}, self.leader).check()

    def release(self, held: Sent) -> Verdict:
        """Wakes the follower. The queue must then have one item."""
        os.kill(self._cluster.servers[self._follower].pid, signal.SIGCONT)
        say("the held put got", held.answer())
        items, _ = self._cluster.drain("queue/out", self._third)
        return len(items) == 1, f"one put gave {len(items)} items"
