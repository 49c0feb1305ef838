#!/usr/bin/env python3
"""At `--max-bytes` the backlog still moves, so what was acknowledged can be taken (docs/operations.md, Disk space).

A reviewer's verdict is attached to each item of a queue. The pair passes a short buffer, and goes to `out`, or back
to the queue if it was rejected. A writer fills the queue to the limit, and stops. The reviewer approves every item, so
none goes back, and all must come. With `--control` the writer stops at three quarters of the limit.
With `--tokens` there is no reviewer, and each item that leaves sends a constant back to the queue's gate.
"""

from harness.cluster import Cluster, Verdict, options, run, say

BODY = """(in, verdict, out) {
  sync(in, entry) fifo<1000000>(entry, head)
  binop<"{'item': a, 'ok': b}">(head, verdict, pair) fifo<10>(pair, judged)
  filter<"value.ok">(judged, out)
  filter<"!value.ok">(judged, again) transformer<"value.item">(again, entry)
}"""
TOKENS = "(in, out) { gate(in, t, e) fifo<9999>(e, h) tap(h, out, u) fifo<9999>(u, t) }"
PARTS = """import reo.binop;
gate(a?, t?, b!) { #RBA {a, b} b = a  {t} true }
tap(a?, b!, t!) { #RBA {a, b, t} b = a, t = 1 }"""


def case() -> Verdict:
    args = options(control=False, tokens=False)
    most = 30 if args.control else 80
    with Cluster(1, "512m") as c:
        c.try_deploy("review", TOKENS if args.tokens else BODY, "--max-bytes", "4MiB", parts=PARTS).check()
        put = taken = 0
        while put < most and c.put("review/in", "writer", put + 1, "x" * 100_000, done=put, timeoutMs=2000).ok:
            put += 1
        while (
            taken < put
            and (args.tokens or c.put("review/verdict", "reviewer", taken + 1, True, timeoutMs=10_000).ok)
            and c.take("review/out", "reader", taken + 1, done=taken, timeoutMs=10_000).ok
        ):
            taken += 1
        if taken < put:
            say(c.cli("why", "review/out").text)
    return taken == put, f"{taken} of {put} acknowledged items came"


run(case)
