#!/usr/bin/env python3
"""At `--max-bytes` the backlog still moves, so a join's partners get in (docs/operations.md, Disk space).

Partners reach a join through a short queue. One of 100 KB that has no key has become a dead letter. Then a writer opens
groups up to the limit, and stops. Each group's partner must get in, so that none is late. `--control` leaves the bad
item out.
"""

from harness.cluster import Cluster, Verdict, options, run, say

BODY = """(in, replies, out, late) {
  sync(in, x[1]) fifo<100>(replies, x[2]) join<"value.id", "20s", 9999>(x[1..2], out, late)
}"""
PAD = "x" * 100_000


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, "512m") as c:
        c.try_deploy("c", BODY, "--max-bytes", "4MiB").check()
        if not args.control:
            c.put("c/replies", "bad", 1, {"pad": PAD}).check()
        put = done = 0
        while put < 80 and c.put("c/in", "writer", put + 1, {"id": put, "pad": PAD}, done=put, timeoutMs=2000).ok:
            put += 1
        while done < put:
            if not c.put("c/replies", "partner", done + 1, {"id": done}, timeoutMs=20_000).ok:
                say(c.cli("why", "c/replies").text)
                break
            c.take("c/out", "reader", done + 1, done=done).check()
            done += 1
        late = len(c.drain("c/late")[0])
    return done == put, f"{done} of {put} groups were completed, and {late} were late"


run(case)
