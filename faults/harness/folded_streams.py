"""A recording client that pipelines its operations over gRPC, and cancels them."""

import json
import queue
import random
import struct
import threading
import time
from contextlib import suppress
from typing import Any

import grpc  # type: ignore[import]
from harness.cluster import Json
from harness.folded_load import Client, item
from harness.port_stream import connect, field, fields, puts, takes


def parts(message: bytes, number: int) -> list[Any]:
    return [content for key, content in fields(message) if key == number]


class Streamer(Client):
    def work(self, stop: threading.Event) -> None:
        channels = {server.address: connect(server.address) for server in self.cluster.servers}
        leader = ""
        while not stop.wait(0.05):
            requests: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
            responses: queue.SimpleQueue[bytes] = queue.SimpleQueue()
            requests.put(field(1, field(1, self.port) + field(2, self.name) + field(12, 1)))
            channel = channels.get(leader) or random.choice(list(channels.values()))
            call = channel.stream_stream("/tidelock.v1.Ports/Session")(iter(requests.get, None))
            threading.Thread(target=self._read, args=(call, responses), daemon=True).start()
            leader = self._converse(requests, responses, stop)
            call.cancel()
            requests.put(None)

    def finish(self) -> None:
        last = max(line["seq"] for line in self.lines)
        while self.seq < last:
            self.insist(self.seq, 50)
            self.seq += 1
        super().finish()

    @staticmethod
    def _read(call: Any, responses: queue.SimpleQueue[bytes]) -> None:
        with suppress(grpc.RpcError):
            for response in call:
                responses.put(response)
        responses.put(field(5, b""))

    def _converse(
        self, requests: queue.SimpleQueue[bytes | None], responses: queue.SimpleQueue[bytes], stop: threading.Event
    ) -> str:
        """Gives the leader to go to next, if one was named."""
        waiting: dict[int, Json] = {}
        following, silences = self.seq, 0
        while not stop.is_set() and silences < 8:
            if len(waiting) < 4:
                time.sleep(random.random() * (0.1 if self.op == "put" else 0.01))
                seqs = range(following, following := following + random.randint(1, 12))
                waiting |= {seq: self._record(seq) for seq in seqs}
                timeout = random.choice([None, None, None, 0, 5, 50, 500])
                values = [json.dumps(waiting[seq].get("value")).encode() for seq in seqs]
                run = puts(seqs[0], values, timeout) if self.op == "put" else takes(seqs[0], len(seqs), timeout)
                requests.put(run + field(2, max(0, self.seq - 40) * self._says_done))
            try:
                response = responses.get(timeout=random.choice([0.003, 0.03, 0.3, 1, 1, 3]))
            except queue.Empty:
                requests.put(field(5, 1))
                silences += 1
                continue
            silences, broken = 0, False
            outcomes: dict[int, Json] = {}
            for run in parts(response, 2):
                values = parts(run, 3)
                for at, (step,) in enumerate(struct.iter_unpack("<Q", b"".join(parts(run, 2)))):
                    got = {"value": json.loads(values[at])} if values else {}
                    outcomes[parts(run, 1)[0] + at] = {"outcome": "completed", "step": f"{step:x}", **got}
            for each in parts(response, 3):
                if refused := parts(each, 2):
                    outcomes[parts(each, 1)[0]] = {"outcome": "refused", "reason": refused[0].decode()}
                broken |= not refused
            for seq in outcomes.keys() & waiting.keys():
                waiting.pop(seq).update(outcomes[seq], answeredNs=time.monotonic_ns())
            self.seq = min(waiting, default=following)
            if broken or parts(response, 5) or parts(response, 6):
                return "".join(leader.decode() for redirect in parts(response, 5) for leader in parts(redirect, 1))
        return ""

    def _record(self, seq: int) -> Json:
        line: Json = {"op": self.op, "port": self.port, "client": self.name, "seq": seq, "sentNs": time.monotonic_ns()}
        if self.op == "put":
            line["value"] = self._values.setdefault(seq, item(f"{self.port} {self.name} {seq}"))
        self.lines.append(line)
        return line
