#!/usr/bin/env python3
"""A `jobs` whose nodes are all placed with copies at three sites survives the loss of one site, or the deploy is
refused.

One port cancels a `cancellablejobs` at site a, and a `cancellablebag` whose reader alone has `durability: site` at
c. A job is put, and then the three servers of c die. `work` must still give the job. The control has a
`cancellablejoin` in place of the bag.
"""

import json

from harness.cluster import Verdict, options, run, say
from harness.sites import Sites

ARGS = options(control=False)
JOBS = 'cancellablejobs<"value.id", "1h", 3, 1000>(order, work, result, done, done, cancel, gone)'
BAG = 'cancellablebag<"value.id", 1000>(slot, yard, cancel, gone)'
JOIN = 'sync(slot, part[1]) cancellablejoin<"value.id", "1h", 1000>(part[1..1], yard, yard, cancel, gone)'
RULES = [{"nodes": "yard", "site": "c", "durability": "site"}, {"nodes": "*", "site": "a"}]


def case() -> Verdict:
    with Sites("--sites", "c,a,b", size=7, heap="256m") as cluster:
        body = f"(order, work, result, done, slot, yard, cancel, gone) {{ {JOBS} {JOIN if ARGS.control else BAG} }}"
        deploy = cluster.try_deploy("shop", body, rules=json.dumps(RULES))
        say(deploy.text)
        if deploy.code in (1, 2):
            return True, "the deploy was refused"
        cluster.put("shop/order", "w", 1, {"id": 1}, 1).check()
        say(cluster.cli("status", "shop").text)
        for server in 0, 3, 6:
            cluster.stop(server, "kill")
        for seq in range(1, 4):
            job = cluster.take("shop/work", f"r{seq}", 1, 1, timeoutMs=5000)
            if job.ok:
                break
        return job.ok, f"with site c lost, `work` at site a gave {job}"


if __name__ == "__main__":
    run(case)
