#!/usr/bin/env python3
"""A `prioritymerger`'s low input flows while the high one cannot, whichever limit has filled the high one's bag.

The high input's items also go to a bag, which takes no more once it has met its share of the heap. The low input needs
no bag, and its put must complete. With --control the bag is full by its ten places."""

from harness.cluster import Cluster, Verdict, background, options, require, run, say

BODY = "(in, low, out) { fifo<5>(in, high) bag<%d>(high, out) prioritymerger(high, low, m) syncdrain(m, m) }"


def case() -> Verdict:
    args = options(control=False)
    with Cluster(1, heap="256m") as c:
        c.deploy("p", BODY % (10 if args.control else 100_000))
        puts = (c.put("p/in", "crane", seq, "x" * 200_000, done=seq - 1, timeoutMs=1000) for seq in range(1, 1000))
        require(any(not put.ok for put in puts), "the bag did not fill")
        low = background(lambda: c.put("p/low", "barge", 1, 1, timeoutMs=10_000))
        say(c.cli("why", "p/low").text)
        answer = low.result()
    return answer.ok, f"the low put: {answer}"


if __name__ == "__main__":
    run(case)
