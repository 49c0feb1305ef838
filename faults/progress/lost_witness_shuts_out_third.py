"""A shard runs while two of its copies do and reach each other, whichever other servers are down.

Four servers. One copy's server pauses for 4 s. Then a second copy's server and the fourth server, which has no copy
of the shard, are killed, and the first wakes. Two copies that never restarted now reach each other, and must serve.
With --control, the fourth server lives.
"""

import signal
import time

from harness.cluster import QUEUE, Cluster, Verdict, now, options, require, run, say


def case() -> Verdict:
    args = options(control=False)
    with Cluster(4, "512m") as cluster:
        cluster.deploy("q", QUEUE, cluster.site_of(2))
        shard = cluster.fragment("q")["shard"]
        row = next(row for row in cluster.call("status", {}).body["shards"] if row["id"] == shard)
        copies = [cluster.index(copy) for copy in row["copies"]]
        require({1, 2} < set(copies), row)
        survivor, witness = (0, 3) if 0 in copies else (3, 0)
        cluster.put("q/in", "w", 1, 1).check()
        cluster.fail("pause", 2)
        time.sleep(4)
        cluster.put("q/in", "w", 2, 2, survivor).check()
        for server in [1] if args.control else [1, witness]:
            cluster.fail("kill", server)
        cluster._signal(2, signal.SIGCONT)
        began = now()
        answer = cluster.put("q/in", "w", 3, 3, survivor, timeoutMs=30_000)
        waited = now() - began
        say(cluster.cli("status").text)
        return answer.ok, f"after {waited:.1f} s, the put got {answer}"


run(case)
