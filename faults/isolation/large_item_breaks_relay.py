#!/usr/bin/env python3
"""A relayed reader gets a join's largest group, of 16 MiB, from servers with the smallest heaps.
With `--direct`, the control, its forwarded port leads to the leader."""

import json

from harness.cluster import Verdict, options, run
from harness.hidden_servers import Hidden


class Small(Hidden):
    def begin(self, server: int, *more: object) -> None:
        self.heap = "256m"
        super().begin(server, *more)


def case() -> Verdict:
    args = options(direct=False)
    with Small() as c:
        c.deploy("big", '(in[1..8], out, late) { join<"value.k", "1h", 9>(in[1..8], out, late) }', c.site_of(1))
        groups = [[{"k": key, "load": digit * 2_090_000} for digit in "12345678"] for key in (1, 2, 3)]
        for seq, items in enumerate(groups, 1):
            for place, item in enumerate(items, 1):
                c.put(f"big/in[{place}]", "writer", seq, item, via=1).check()
        gateway = c.forward([1 if args.direct else 2])
        taken = c.cli("take", "big/out", "--count", len(groups), "--timeout", "20s", "--cluster", gateway)
        got = [json.loads(line)["items"] for line in taken.out.splitlines()]
        figure = f"{len(got)} of {len(groups)} groups came, over {c.metric('relays_total', 2):.0f} relays"
        return got == groups and not c.dead(), figure


if __name__ == "__main__":
    run(case)
