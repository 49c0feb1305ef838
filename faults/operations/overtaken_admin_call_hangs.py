"""An admin call that a later one has overtaken is told so at once.

A `move` lies at a server that is paused for 2 s, and meanwhile another `move` of the connector is made elsewhere. The
first must be answered within 5 s of the server's waking. With --control, the second call is not made.
"""

import signal
import time

from harness.cluster import QUEUE, Cluster, Verdict, background, now, options, run


def case() -> Verdict:
    args = options(control=False)
    with Cluster(3, "512m") as cluster:
        cluster.deploy("q", QUEUE)
        cluster.call("move", {"connector": "q", "to": "s1"}).check()
        late = {"connector": "q", "to": "s1"} | cluster.as_it_is("q")
        cluster.fail("pause", 2)
        first = background(lambda: cluster.call("move", late, 2, 70))
        time.sleep(1.5)
        if not args.control:
            cluster.call("move", {"connector": "q", "to": "s2"}).check()
        time.sleep(0.5)
        cluster._signal(2, signal.SIGCONT)
        woke = now()
        answer = first.result()
        return answer.at - woke < 5, f"{answer.at - woke:.1f} s after its server woke, the first move got {answer}"


run(case)
