"""A request follows a failover for its timeout, also under a name that was erased or resumed long before.

Names are erased (or resumed), and used with success. 12 s later the port's leader is killed, and each name
sends one put with a timeout of 30 s through a server that it has not used since. All must complete,
as those of plain names do.
"""

import time

from harness.cluster import Cluster, Verdict, background, options, run, say


def case() -> Verdict:
    args = options(fault=("kill", "pause", "none"))
    with Cluster() as cluster:
        port = cluster.queue_on(0) + "/in"
        leader = cluster.leader("cold0")
        usual, other = cluster.others(leader)
        names = [(kind, f"{kind}{n}") for kind in ("plain", "forget", "resume") for n in range(5)]
        for kind, name in names:
            cluster.put(port, name, 1, 0, other).check()
            if kind == "forget":
                cluster.call("forget", {"port": port, "client": name}, usual).check()
            if kind != "plain":
                cluster.call("resume", {"port": port, "client": name}, usual).check()
            cluster.put(port, name, 1 if kind == "forget" else 2, 1, usual).check()
        time.sleep(12)
        if args.fault != "none":
            cluster.fail(args.fault, leader)
        puts = [
            (kind, background(lambda k=kind, n=name: cluster.put(port, n, 2 if k == "forget" else 3, 2, other)))
            for kind, name in names
        ]
        failed = {kind: 0 for kind, _ in names}
        for kind, put in puts:
            if not put.result().ok:
                failed[kind] += 1
                say(kind, put.result())
        return not any(failed.values()), f"puts of 5 that did not follow the failover: {failed}"


run(case)
