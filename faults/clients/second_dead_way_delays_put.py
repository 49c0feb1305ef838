#!/usr/bin/env python3
"""A client is served again within 2 s of a fault (docs/promises.md). This allows 4 s.

A writer reaches its server through a relay, and its large put waits at a full buffer. The relay's connections carry
nothing more, and it leaves them. Later its new way dies too, and the buffer gets room. With `--way answers` there
is one fault, which stops only what the server sends. With `--control` there is one fault, in both directions.
"""

import asyncio
import time
from contextlib import suppress

from harness.cluster import Verdict, now, options, run
from harness.gray_faults import Dialled
from harness.hidden_servers import Hidden
from harness.services import command, hear, start

SERVICE = """
import tidelock
writer = tidelock.connect().writer("q/in")
for _ in 1, 2:
    print(writer.put("x" * 20_000))"""


class Balanced(Hidden):
    connections = 0
    silent: set[str] = set()

    def balance(self, server: int) -> str:
        async def dial(*_: object) -> Dialled:
            self.connections += 1
            ways = f"up{self.connections}", f"down{self.connections}"
            return await asyncio.open_connection("127.0.0.1", self.port + 3 * server), *ways

        self.listen("127.0.0.1", self.port + 27, dial)
        return f"127.0.0.1:{self.port + 27}"

    def cut(self, *directions: str) -> None:
        self.silent = {f"{direction}{number + 1}" for direction in directions for number in range(self.connections)}

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str | None) -> None:
        with suppress(OSError):
            while data := await source.read(1 << 16):
                if way not in self.silent:
                    sink.write(data)
        if way not in self.silent:
            sink.close()


def case() -> Verdict:
    chosen = options(way=("twice", "answers"), control=False)
    way = "once" if chosen.control else chosen.way
    with Balanced() as c:
        c.deploy("q", "(in, out) { fifo1(in, out) }")
        hear(writer := start(c, command(c, "python", SERVICE), addresses=c.balance(c.leader("q"))))
        time.sleep(1)
        if way == "twice":
            c.cut("up", "down")
            time.sleep(6)
        c.cut("down", "down" if way == "answers" else "up")
        began = now()
        c.take("q/out", "reader", 1).check()
        outcome = hear(writer)
        seconds = now() - began
    return seconds < 4 and outcome.startswith("Completed"), f"the put was answered after {seconds:.1f} s"


if __name__ == "__main__":
    run(case)
