#!/usr/bin/env python3
"""An item that cannot flow holds up no other client (docs/semantics.md), and makes no `lossy` lose their items.

A queue and a `lossy` merge into one output. The queue's first item has 1 MB, and its step is too large for 512 MB
heaps. A reader sends a take with 30 s to wait, and half a second later a small item is put before the `lossy`. Each of
ten such items must reach its take. With `--control` the queue is empty.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

BODY = """(bulk, live, out, o[1..36]) { fifo<10>(bulk, h) sync(h, m) lossy(live, m) sync(m, out)
    for i = 1..36 { transformer<"value + '" + i + "'">(h, x[i]) fifo<10>(x[i], o[i]) } }"""


def case() -> Verdict:
    args = options(control=False)
    with Cluster(heap="512m") as c:
        c.deploy("feed", BODY)
        if not args.control:
            c.put("feed/bulk", "crane", 1, "x" * 1_000_000).check()
        answers = []
        for seq in range(1, 11):
            take = c.ask(0, "feed/out", seq, 30)
            time.sleep(0.5)
            c.put("feed/live", "gate", seq, seq).check()
            answers.append(take.result())
    got = sum(answer.ok for answer in answers)
    return got == 10, f"{got} of 10 acknowledged items arrived; the last take got {answers[-1]}"


if __name__ == "__main__":
    run(case)
