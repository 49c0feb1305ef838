"""A put with a timeout of 0 that can flow at once is answered through any server, also after its client has resumed.

The sites are 140 ms apart. With --control, the client does not call `resume` first.
"""

from harness.cluster import QUEUE, Verdict, now, options, run, say
from harness.sites import Sites

TRIES = 10


def case() -> Verdict:
    args = options(rtt=140, control=False)
    with Sites("--rtt", ",".join(f"{link}={args.rtt}ms" for link in ("a-b", "a-c", "b-c"))) as cluster:
        cluster.deploy("q", QUEUE)
        leader = cluster.leader("q")
        via = cluster.others(leader)[0]
        cluster.put("q/in", "warm", 1, 0, via).check()
        if not args.control:
            cluster.call("resume", {"port": "q/in", "client": "w"}, leader).check()
        answered = 0
        for _ in range(TRIES):
            began = now()
            answer = cluster.put("q/in", "w", answered + 1, 1, via, timeoutMs=0)
            say(f"seq {answered + 1}, after {answer.at - began:.2f} s: {answer}")
            answered += answer.ok
        return answered >= TRIES - 1, f"{answered} of {TRIES} tries got an outcome"


run(case)
