#!/usr/bin/env python3
"""If the leader is out of reach, another server relays the stream, in every library (docs/clients.md, Failover and
networks).

A Python program puts and takes on one connection. Its ways to the leader and to one other server go silent, each of
the others in turn, while the servers reach each other. It must go on within 6 s, as Java and TypeScript do within 3.
With --control it only puts.
"""

import asyncio
import time
from contextlib import suppress

from harness import services
from harness.cluster import Verdict, background, now, options, require, run, until
from harness.gray_faults import Dialled
from harness.hidden_servers import ADVERTISED, Hidden

PROGRAM = """
import sys, time, tidelock
cluster = tidelock.connect()
writer = cluster.writer("q/in", "writer")
reader = sys.argv[1] == "False" and cluster.reader("q/out", "reader")
while True:
    writer.put(1)
    if reader:
        reader.acknowledge(reader.take().seq)
    print()
    time.sleep(0.05)
"""


class Parted(Hidden):
    silent: set[str] = set()

    def prepare(self) -> None:
        super().prepare()
        for server in range(3):

            async def dial(*_: object, server: int = server) -> Dialled:
                return await asyncio.open_connection("127.0.0.1", self.port + 3 * server), str(server), str(server)

            self.listen(ADVERTISED, self.port + 3 * server, dial)

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str | None) -> None:
        with suppress(OSError):
            while True:
                data = await source.read(1 << 16)
                while way in self.silent:
                    await asyncio.sleep(0.05)
                if not data or sink.is_closing():
                    break
                sink.write(data)
        sink.close()


def case() -> Verdict:
    chosen = options(control=False)
    rounds: list[float] = []
    with Parted() as c:
        c.deploy("q", "(in, out) { variable(in, out) }", parts="import reo.variable;")
        addresses = ",".join(f"{ADVERTISED}:{c.port + 3 * server}" for server in range(3))
        program = services.start(c, services.command(c, "python", PROGRAM), chosen.control, addresses=addresses)
        background(lambda: rounds.extend(now() for _ in program.stdout or ()))
        require(until(lambda: len(rounds) > 20, 30), "the program did not start")
        for other in 0, 1:
            leader = c.leader("q")
            c.silent = {str(leader), str(c.others(leader)[other])}
            time.sleep(12)
            c.silent = set()
            time.sleep(8)
        longest = max(later - earlier for earlier, later in zip(rounds, [*rounds[1:], now()]))
    return longest < 6, f"the longest wait was {longest:.1f} s"


if __name__ == "__main__":
    run(case)
