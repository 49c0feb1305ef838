#!/usr/bin/env python3
"""A put without a timeout waits through any outage (docs/clients.md), and a step within reach completes in time.

A writer reaches its leader through a balancer. Each connection stands still for 2.5 s after every 800 kB, as TCP does
after a burst of losses, and drops nothing. A put of 2 MB so needs 5 s, and must complete within 30 s. With `--control`
a stall lasts 0.8 s.
"""

import asyncio
from contextlib import suppress

from harness import services
from harness.cluster import QUEUE, Verdict, now, options, run
from harness.hidden_servers import Hidden

BURST = 800_000
WRITERS = {
    "java": """try (var cluster = Tidelock.connect()) {
    System.out.println(cluster.writer("q/in").put(Payload.opaque(new byte[2_000_000]))); }""",
    "python": """import tidelock
print(tidelock.connect().writer("q/in").put(bytes(2_000_000)))""",
    "typescript": """import { connect } from "tidelock";
console.log((await (await connect().writer("q/in")).put(new Uint8Array(2_000_000))).outcome);
process.exit(0);""",
}


class Stalling(Hidden):
    stall_seconds = 0.0
    crossed = 0

    async def _pass(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter, way: str | None) -> None:
        burst = 0
        with suppress(OSError):
            while data := await source.read(1 << 16):
                sink.write(data)
                self.crossed += len(data)
                if (burst := burst + len(data)) >= BURST:
                    burst = 0
                    await asyncio.sleep(self.stall_seconds)
        sink.close()


def case() -> Verdict:
    args = options(language=services.LANGUAGES, control=False)
    with Stalling() as c:
        c.deploy("q", QUEUE)
        c.stall_seconds = 0.8 if args.control else 2.5
        program = services.command(c, args.language, WRITERS[args.language])
        began = now()
        ended = services.finish_or_none(services.start(c, program, addresses=c.forward([c.leader("q")])), 30)
        told = ended.check().out.strip() if ended else "nothing"
        return bool(ended), f"after {now() - began:.0f} s and {c.crossed / 1e6:.1f} MB, the put got {told}"


run(case)
