#!/usr/bin/env python3
"""However short its timeout, a take is not refused while its partners wait, even if one is being read from disk.

Each step needs a put at `big`, which passes a filter, and the next item of a backlog on disk. Thirty puts of 700 KB
wait, and a batch of thirty takes with timeout 0 must complete. One server, no fault. With --control the puts are small.
"""

from functools import partial

from harness.cluster import Cluster, Verdict, background, options, require, run, until

BODY = '(big, in, out) { filter<"value.n > 0">(big, f) fifo<100000>(in, m) syncdrain(f, m) sync(m, out) }'
BATCH = 30
ROUNDS = 6


def case() -> Verdict:
    args = options(control=False, bytes=700_000)
    value = {"n": 1, "pad": "x" * (10 if args.control else args.bytes)}
    with Cluster(1) as cluster:
        cluster.deploy("gate", BODY)
        for seq in range(1, BATCH * ROUNDS + 1):
            cluster.put("gate/in", "writer", seq, "y" * 1_000_000, done=seq - 1).check()

        def all_wait() -> bool:
            ports = cluster.call("inspect", {"connector": "gate", "limit": 1}).check().body["ports"]
            big = next(port for port in ports if port["name"].endswith("big"))
            return bool(sum(client["waiting"] for client in big["clients"]) == BATCH)

        for turn in range(ROUNDS):
            for writer in range(BATCH):
                background(partial(cluster.put, "gate/big", f"w{writer}", turn + 1, value, timeoutMs=50_000))
            require(until(all_wait, 20), "the puts did not all arrive")
            first = turn * BATCH + 1
            batch = {"port": "gate/out", "client": "r", "seq": first, "count": BATCH, "done": first - 1, "timeoutMs": 0}
            cluster.call("take", batch)
            answers = [cluster.take("gate/out", "r", seq, timeoutMs=0) for seq in range(first, first + BATCH)]
            if refused := sum(answer.outcome == "refused" for answer in answers):
                return False, f"{refused} of {BATCH} takes in batch {turn + 1} were refused beside waiting partners"
            require(all(answer.ok for answer in answers), "a take has no outcome")
    return True, f"none of {BATCH * ROUNDS} takes was refused"


run(case)
