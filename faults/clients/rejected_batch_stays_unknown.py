#!/usr/bin/env python3
"""Any server answers for any port, and a request at or below `done` gets 410, one of the wrong direction 400 and one
past a limit 429 (docs/api.md, HTTP). None may be `unknown` on a healthy cluster, since its client would repeat it for
ever. Batches of 500 are sent to each server. With `--control` they have 50 operations.
"""

from harness.cluster import QUEUE, Cluster, Json, Verdict, options, run, say


def case() -> Verdict:
    size = 50 if options(control=False).control else 500
    with Cluster() as cluster:
        cluster.deploy("q", QUEUE)
        batch = {"port": "q/in", "client": "writer", "seq": 1, "values": list(range(size)), "timeoutMs": 5000}
        cluster.call("put", batch).check()
        cluster.call("done", {"port": "q/in", "client": "writer", "done": size}).check()
        unknown = 0
        changes: dict[str, Json] = {"below done": {}, "to an output": {"port": "q/out"}, "too far": {"seq": 70_000}}
        for what, change in changes.items():
            for via, server in enumerate(cluster.servers):
                answers = [cluster.call("put", batch | change, via) for _ in range(3)]
                say(f"{what}, through {server.id}:", answers[-1])
                unknown += all(answer.status == 503 for answer in answers)
        return not unknown, f"{unknown} of 9 rejected batches stayed unknown through all their repeats"


run(case)
