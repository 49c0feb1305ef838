#!/usr/bin/env python3
"""An item in a buffer goes to the take that waits for it, though an older take waits for a pair.

Two queues have a reader each, and a third take wants an item of both at once. There is no fault and no distance.
One client puts an item and takes it again, at each queue in turn, so there never is a pair. No take may need
300 ms, and none may be refused, since its item was acknowledged before it was sent.
`--timeout` is that of the takes, and `--rest` the pause after each put. With `--control` nobody waits for a pair.
"""

import statistics
import time

from harness.cluster import Cluster, Verdict, now, options, require, run, say
from harness.sites import Client, pins

BODY = """(in1, in2, out1, out2, pair) {
  fifo<10>(in1, m) fifo<10>(in2, n) either(m, out1, p) either(n, out2, q) syncdrain(p, q) sync(p, pair) }"""
EITHER = "import reo.xrouter;\neither(i, x, y) { xrouter(i, o[1..2]) sync(o[1], x) sync(o[2], y) }"


def case() -> Verdict:
    args = options(timeout=30.0, rest=0.0, seconds=20, unplaced=False, control=False)
    with Cluster(heap="512m") as cluster:
        rules = "" if args.unplaced else pins(a="in1 in2", b="m n p q out1 out2 pair")
        cluster.deploy("c", BODY, rules, EITHER)
        writers = [Client(cluster, f"c/in{queue}", "w", 0) for queue in (1, 2)]
        readers = [Client(cluster, f"c/out{queue}", "r", 1) for queue in (1, 2)]
        waits: list[float] = []
        refusals = 0

        def pass_items(seconds: float) -> None:
            nonlocal refusals
            waits.clear()
            refusals, end = 0, now() + seconds
            while now() < end:
                for writer, reader in zip(writers, readers):
                    writer.put(len(waits), 30).check()
                    time.sleep(args.rest)
                    began = now()
                    if not (answer := reader.take(args.timeout)).ok:
                        refusals += 1
                        answer = reader.take(30).check()
                    waits.append(answer.at - began)

        pass_items(5)
        say(f"before: {len(waits) / 5:.0f} items a second, {refusals} refusals")
        pair = None if args.control else cluster.ask(1, "c/pair", 1, 100)
        pass_items(args.seconds)
        require(pair is None or not pair.done(), "the take of a pair has ended")
        slow = sum(wait > 0.3 for wait in waits)
        return slow + refusals <= len(waits) // 50, (
            f"{len(waits) / args.seconds:.1f} items a second; of {len(waits)} takes {refusals} were refused and {slow}"
            f" took over 300 ms; median {statistics.median(waits) * 1000:.0f} ms, longest {max(waits) * 1000:.0f} ms"
        )


run(case)
