#!/usr/bin/env python3
"""Another count of partitions must treat a name that has retired to disk like any other.

So many writers put once and say `done` that the first of them retire. After the change, a new put without a generation
must get 412. With --way gone their partition goes, and the repeat of a put must get 410. A 421 would say that it has
not fired, and belongs elsewhere.
"""

from harness.cluster import Cluster, Verdict, background, options, run, say

WRITERS, THREADS = 6000, 8
PORT = "q@1/in"
ITEM = {"k": "f"}  # Its key is in partition 1 of two, and of three.


def case() -> Verdict:
    way = options(way=("stays", "gone")).way
    with Cluster(size=1) as cluster:

        def deploy(partitions: int) -> None:
            body = "(in, out) { fifo<100000>(in, out) }"
            cluster.try_deploy("q", body, "--yes", "--partitions", partitions, "--key", "k").check()

        def write(first: int) -> None:
            for writer in range(first, WRITERS, THREADS):
                cluster.put(PORT, f"w{writer}", 1, ITEM).check()
                cluster.call("done", {"port": PORT, "client": f"w{writer}", "done": 1}).check()

        deploy(2)
        for thread in [background(lambda first=first: write(first)) for first in range(THREADS)]:
            thread.result()
        cluster.cli("purge", "q", "in->out", "--yes").check()
        deploy(3 if way == "stays" else 1)

        seq, expected = (2, 412) if way == "stays" else (1, 410)
        answers = [cluster.put(PORT, f"w{writer}", seq, ITEM) for writer in range(0, WRITERS, 60)]
        others = [answer for answer in answers if answer.status != expected]
        say(*others[:1])
        return not others, f"{len(others)} of {len(answers)} writers got another answer than {expected}"


run(case)
