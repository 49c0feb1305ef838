"""Servers that no client reaches at their advertised addresses, but only through a forwarded port."""

import asyncio
import itertools

from harness.gray_faults import Dialled, Relayed

ADVERTISED = "127.0.0.2"


class Hidden(Relayed):
    def begin(self, server: int, *more: object) -> None:
        peers = [f"{ADVERTISED}:{self.port + 3 * seed + 2}" for seed in range(3)]
        self.launch(server, [], "--seeds", ",".join(peers), "--peer", peers[server], "--advertise", ADVERTISED)

    def forward(self, servers: list[int]) -> str:
        """Returns an address whose connections go to those that are in the list at the time, in turn."""
        turns = itertools.count()

        async def dial(*_: object) -> Dialled:
            server = servers[next(turns) % len(servers)]
            return await asyncio.open_connection("127.0.0.1", self.port + 3 * server), None, None

        self.listen("127.0.0.1", self.port + 27, dial)
        return f"127.0.0.1:{self.port + 27}"
