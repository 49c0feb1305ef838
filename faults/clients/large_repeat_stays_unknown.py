#!/usr/bin/env python3
"""The repeat of a settled operation gets its outcome through any server, also without the name's current generation. A
batch of 500 puts is refused by an expression, its name is resumed, and the batch is repeated at each server. With
`--control` it has 20 puts. `--way item` repeats the take of a 20 kB item instead.
"""

from harness.cluster import Cluster, Json, Verdict, options, require, run, say


def case() -> Verdict:
    chosen = options(control=False, way=("refusals", "item"))
    more: Json
    with Cluster() as cluster:
        cluster.deploy("q", '(in, out) { filter<"value.amount > 0">(in, good) fifo<10>(good, out) }')
        if chosen.way == "item":
            cluster.put("q/in", "writer", 1, {"amount": 1, "text": "x" * (100 if chosen.control else 20_000)}).check()
            method, name, more = "take", {"port": "q/out", "client": "service"}, {}
        else:
            method, name = "put", {"port": "q/in", "client": "service"}
            more = {"values": [{}] * (20 if chosen.control else 500)}
        generation = cluster.call("resume", name).check().body["generation"]
        request = name | more | {"seq": 1, "generation": generation, "timeoutMs": 2000}
        first = cluster.call(method, request)
        require(first.status in (200, 207) and "unknown" not in str(first.body), first)
        cluster.call("resume", name).check()
        failed = 0
        for via, server in enumerate(cluster.servers):
            answers = [cluster.call(method, request, via) for _ in range(2)]
            say(server.id, [answer.status for answer in answers], repr(answers[-1])[:130])
            failed += all(answer.body != first.body for answer in answers)
        return not failed, f"{failed} of 3 healthy servers never gave the repeat its outcome"


run(case)
