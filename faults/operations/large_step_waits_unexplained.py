"""`why` names what a take waits for, also if its step is too large for the servers' heaps.

A stored item of 1 MB goes to `--fan` transformers in one step, and 512 MB heaps allow about 30. The take behind
one of them must complete, or `why` must name the heaps as the reason. With `--control` the item has 10 KB.
"""

import time

from harness.cluster import Cluster, Verdict, options, run

FAN = """(in, out[1..N]) { fifo<10>(in, held)
    for i = 1..N { transformer<"value + '" + i + "'">(held, x[i]) sync(x[i], out[i]) } }"""


def case() -> Verdict:
    args = options(control=False, fan=30)
    with Cluster(heap="512m") as cluster:
        cluster.deploy("fan", FAN.replace("N", str(args.fan)))
        cluster.put("fan/in", "crane", 1, "x" * (10_000 if args.control else 1_000_000)).check()
        takes = [cluster.ask(0, f"fan/out[{number}]", 1, 15) for number in range(1, args.fan + 1)]
        time.sleep(5)
        if takes[0].done() and takes[0].result().ok:
            return True, "the take completed"
        why = cluster.cli("why", "fan/out[1]").text
        return "heap" in why, " ".join(why.split())[:200]


run(case)
