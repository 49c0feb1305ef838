#!/usr/bin/env python3
"""Power cuts of a server that writes over its old files lose and alter nothing that was acknowledged. Needs root.

Large items stream through a queue, a log and a mailbox, with lagging readers and a short history. At each cut the
volume drops all that was not synced. Each item follows from its number, so every take and recorded step is checked."""

import hashlib
import random
import threading
import time
from collections import Counter
from pathlib import Path

from harness.cluster import Cluster, Json, Verdict, options, require, run, say
from harness.servers_by_hand import ByHand
from harness.volumes import fail, lone_server, system

BODIES = {
    "queue": "(in, out) { fifo<100000>(in, out) }",
    "topic": '(in, out) { log<"2s", 100000>(in, out) }',
    "post": """(in, out, unclaimed) { mailbox<"'reader'", "1h", 100000>(in, out, unclaimed) }""",
}


def item(name: str, number: int) -> Json:
    return {"n": number, "pad": hashlib.shake_128(f"{name}{number}".encode()).hexdigest(number * 7919 % 150_000)}


class Streams:
    def __init__(self, c: Cluster) -> None:
        self.c = c
        self.writing = True
        self.wrong: list[str] = []
        self.counts: Counter[str] = Counter()

    def complete(self, method: str, name: str, seq: int, **more: object) -> Json | None:
        """Timeouts are too long to pass, so operation n has item n."""
        port, client = ("in", "writer") if method == "put" else ("out", "reader")
        request = {"port": f"{name}/{port}", "client": client, "seq": seq, "done": seq - 1, "timeoutMs": 120_000}
        while (answer := self.c.call(method, request | more, wait=130)).status in (0, 429, 503):
            time.sleep(0.2)
        if not answer.ok:
            self.wrong.append(f"{method} {seq} at {name} got {answer}")
        return answer.body if answer.ok else None

    def write(self, name: str) -> None:
        while self.writing and self.complete("put", name, seq := self.counts[name] + 1, value=item(name, seq)):
            self.counts[name] = seq

    def read(self, name: str, writer: threading.Thread) -> None:
        seq = 1
        while writer.is_alive() or seq <= self.counts[name]:
            if seq > self.counts[name] - 150 * writer.is_alive():
                time.sleep(0.05)
            elif not (answer := self.complete("take", name, seq)):
                return
            else:
                self.compare(name, seq, answer["value"], "the take")
                seq += 1

    def look_up(self) -> None:
        while self.writing:
            name = random.choice(list(BODIES))
            answer = self.c.call("history", {"connector": name, "limit": 5})
            for operation in (each for step in answer.body.get("steps", []) for each in step["operations"]):
                self.compare(name, operation["seq"], operation["value"], "the history")
            time.sleep(0.3)

    def compare(self, name: str, seq: int, value: Json, source: str) -> None:
        if value.get("value", value) != item(name, seq) or value.get("offset", seq - 1) != seq - 1:
            self.wrong.append(f"{source} has {str(value)[:80]} as item {seq} of {name}")


def cut_power(c: ByHand, volume: Path) -> None:
    fail(volume)
    c.stop(0, "kill")
    system("umount", volume)
    system("mount", "-o", "loop", c.root / "volume.img", volume)
    c.launch(0, [])


def case() -> Verdict:
    cuts = options(cuts=4).cuts
    with lone_server(3000) as (c, volume):
        streams = Streams(c)
        threads = [threading.Thread(target=streams.look_up, daemon=True)]
        for name, body in BODIES.items():
            c.try_deploy(name, body, "--history", "4s").check()
            if name == "topic":
                c.call("seek", {"port": "topic/out", "client": "reader", "to": "oldest"}).check()
            threads.append(writer := threading.Thread(target=streams.write, args=(name,), daemon=True))
            threads.append(threading.Thread(target=streams.read, args=(name, writer), daemon=True))
        for thread in threads:
            thread.start()
        for _ in range(cuts):
            time.sleep(random.uniform(10, 30))
            cut_power(c, volume)
            say("cut after", dict(streams.counts))
            if not c.becomes_healthy(1):
                return False, f"the server does not serve after a power cut: {c.cli('status').text}"
        streams.writing = False
        for thread in threads:
            thread.join(150)
        require(not any(thread.is_alive() for thread in threads), "a client did not finish")
    return not streams.wrong, f"{streams.counts.total()} items, {cuts} cuts, and wrong answers: {streams.wrong[:3]}"


if __name__ == "__main__":
    run(case)
