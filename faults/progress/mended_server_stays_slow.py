#!/usr/bin/env python3
"""A server that clients could not reach leads again once they can, whoever its peers' clients are.

A firewall hides it until it is demoted, and the readers that missed it leave. One client stays at another server.
With `--way stream` that is a plain stream of ports.proto, which need not heed `next_leader`. With `--way standby` it is
a busy `tidelock take`, whose idle connection to the hidden server the firewall has dropped. With `--way mixed` it is a
quiet one, and the peers run `--old`, the bin/tidelock of 0.4.0. `--control` has a quiet one, and only this release.
"""

import asyncio
import itertools
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

from harness import cluster, port_stream
from harness.cluster import Verdict, background, now, options, require, run, until
from harness.gray_faults import SICK, ClientLink

ARGS = options(way=("stream", "standby", "mixed"), old="", seconds=78, control=False)


class Firewall(ClientLink):
    """A connection that meets it is dead for good. Its client hears of that only if it sends."""

    phase = "before"

    def begin(self, server: int, *more: object) -> None:
        with patch.object(cluster, "TIDELOCK", Path(ARGS.old) if ARGS.old and server != SICK else cluster.TIDELOCK):
            super().begin(server, *more)

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str | None) -> None:
        born = self.phase
        with suppress(OSError):
            while (data := await source.read(1 << 16)) and self.phase == born != "during":
                sink.write(data)
        if self.phase == born != "during":
            sink.close()
        elif way == "in":
            while self.phase == "during":
                await asyncio.sleep(0.1)
            raise ConnectionResetError


def case() -> Verdict:
    way = "quiet" if ARGS.control else ARGS.way
    require((way == "mixed") == bool(ARGS.old), "--way mixed and --old go together")
    with Firewall() as c:

        def feed(name: str) -> None:
            for seq in itertools.count(1):
                c.put(f"{queues[0]}/in", name, seq, 1, done=seq - 1)
                time.sleep(0.01)

        queues, address = [c.queue_on(server) for server in range(3)], c.servers[0].address
        leaving = [c.start("take", f"{queue}/out", "--follow", "--cluster", address) for queue in queues[1:]]
        if way == "stream":
            port_stream.Stream(_ := port_stream.connect(address), f"{queues[0]}/out", "plain")
        else:
            c.start("take", f"{queues[0]}/out", "--follow", "--cluster", address, stdout=c.file("taken", "").open("w"))
        require(until(lambda: all(c.metric("streams", server) for server in range(3)), 60), "no readers")
        if way == "standby":
            for name in "abcd":
                background(partial(feed, name))
            time.sleep(6)
        c.phase = "during"
        require(until(lambda: "clients" in (c.status()["servers"][SICK]["reason"] or ""), 20), "it was not demoted")
        for reader in leaving:
            reader.kill()
        c.phase, mended = "after", now()
        back = until(lambda: c.status()["servers"][SICK]["state"] != "slow", ARGS.seconds, 1)
        return back, f"{now() - mended:.0f} s after the way was mended, it was {'restored' if back else 'still slow'}"


run(case)
