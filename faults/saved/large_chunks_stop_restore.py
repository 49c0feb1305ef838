#!/usr/bin/env python3
"""A backup is made and restored though its chunks are as large as they get: those of a join's groups of 16 MiB,
or with `--of backlog` those of a long plain backlog on a large heap. It is restored on three servers with
heaps of 256 MB, and backed up again from there."""

import json

from harness.cluster import Cluster, Verdict, options, require, run, until

BODIES = {
    "groups": '(in[1..8], out, late) { join<"value.k", "1h", 99>(in[1..8], out, late) }',
    "backlog": "(in[1..1], out) { fifo<1000>(in[1], out) }",
}


def case() -> Verdict:
    args = options(of=tuple(BODIES))
    # A chunk ends with the item that takes it past 4 MiB, so the largest have a group of just under that first.
    inputs, count, sizes = (8, 40, [2_090_000, 510_000]) if args.of == "groups" else (1, 400, [900_000])
    least = 20_000_000 if args.of == "groups" else 4 << 20

    def item(seq: int) -> object:
        return {"k": seq, "load": "x" * sizes[seq % len(sizes)]}

    with Cluster(1, "4g") as old, Cluster(3, "256m") as new:
        old.deploy("big", BODIES[args.of])
        for seq in range(1, count + 1):
            for place in range(1, inputs + 1):
                old.put(f"big/in[{place}]", "writer", seq, item(seq), done=seq - 1).check()
        files = "**/chunks/**/*"
        require(until(lambda: any(f.stat().st_size > least for f in old.dir.glob(files)), 20), "no chunk is large")
        for c, command, folder in (old, "backup", old.root), (new, "restore", old.root), (new, "backup", new.root):
            if (result := c.cli(command, folder / "backup")).code or c.dead():
                c.explain_deaths()
                return False, f"{command}: {result.last_line}"
        for seq in range(1, count + 1):
            got = new.take("big/out", "reader", seq, done=seq - 1).check().value
            if got.get("items", [got]) != [item(seq)] * inputs:
                return False, f"take {seq} gave {json.dumps(got)[:100]}"
        dead = new.dead()
    return not dead, f"all {count} items came back, and {dead} servers died"


if __name__ == "__main__":
    run(case)
