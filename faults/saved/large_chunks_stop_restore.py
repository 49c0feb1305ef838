#!/usr/bin/env python3
"""A backup is made and restored though its chunks are as large as they get: those of a join's groups of 16 MiB,
or with `--of backlog` those of a long plain backlog on a large heap."""

import json

from harness.cluster import Cluster, Verdict, options, require, run, until

BODIES = {
    "groups": '(in[1..8], out, late) { join<"value.k", "1h", 9>(in[1..8], out, late) }',
    "backlog": "(in[1..1], out) { fifo<1000>(in[1], out) }",
}


def case() -> Verdict:
    args = options(of=tuple(BODIES))
    inputs, count, size, heap = (8, 4, 2_090_000, "1g") if args.of == "groups" else (1, 400, 900_000, "4g")

    def item(seq: int) -> object:
        return {"k": seq, "load": "x" * size}

    with Cluster(1, heap) as old, Cluster(1, heap) as new:
        old.deploy("big", BODIES[args.of])
        for seq in range(1, count + 1):
            for place in range(1, inputs + 1):
                old.put(f"big/in[{place}]", "writer", seq, item(seq), done=seq - 1).check()
        files = "**/chunks/**/*"
        require(until(lambda: any(f.stat().st_size > 4 << 20 for f in old.dir.glob(files)), 20), "no chunk is large")
        for c, command in (old, "backup"), (new, "restore"):
            if (result := c.cli(command, old.root / "backup")).code:
                return False, f"{command}: {result.last_line}"
        for seq in range(1, count + 1):
            got = new.take("big/out", "reader", seq, done=seq - 1).check().value
            if got.get("items", [got]) != [item(seq)] * inputs:
                return False, f"take {seq} gave {json.dumps(got)[:100]}"
    return True, f"all {count} items came back"


if __name__ == "__main__":
    run(case)
