#!/usr/bin/env python3
"""`deploy --max-bytes` holds a connector's writers back while takes go on (docs/operations.md, Disk space), and an
enabled step completes (promise 5). So what was acknowledged up to that limit can be taken.

Each item goes once round a loop, from a queue through a delay and back, as for a retry, and then to `out`. Both buffers
have far more places than there are items. A burst of puts reaches the limit, and the writer stops. The reader must then
get every item. With --control the writer stops at three quarters of the limit.
"""

from harness.cluster import Cluster, Verdict, options, require, run, say

BODY = """(in, out) {
  sync(in, entry) fifo<1000000>(entry, head)
  filter<"value.checked">(head, out)
  filter<"!value.checked">(head, again)
  transformer<"{'n': value.n, 'pad': value.pad, 'checked': true}">(again, later) delay<"10s", 1000000>(later, entry)
}"""
PAD = "x" * 100_000


def case() -> Verdict:
    chosen = options(control=False, mib=4)
    with Cluster(1, "512m") as c:
        c.try_deploy("loop", BODY, "--max-bytes", f"{chosen.mib}MiB").check()
        most = (chosen.mib << 20) // len(PAD) * (3 if chosen.control else 8) // 4
        put = 0
        while (
            put < most
            and c.put(
                "loop/in", "writer", put + 1, {"n": put, "pad": PAD, "checked": False}, done=put, timeoutMs=2000
            ).ok
        ):
            put += 1
        taken = 0
        while taken < put and (last := c.take("loop/out", "reader", taken + 1, done=taken, timeoutMs=30_000)).ok:
            taken += 1
        require(taken == put or last.outcome == "refused", last)
        if taken < put:
            say(c.cli("why", "loop/out").text)
    return taken == put, f"{taken} of {put} acknowledged items came" + (
        ", and then none for 30 s" if taken < put else ""
    )


if __name__ == "__main__":
    run(case)
