#!/usr/bin/env python3
"""A change is no reason to lose an item that a waiting reader could have had ("Clients wait meanwhile").

A broadcast is stuck, since one subscriber is gone. The others' takes and a put have waited for seconds. The operator
puts a `lossy` before each subscriber. The put then fires, and each take that has waited must get its item, as it would
in either connector. With `--control` the old connector has those lossies already, and is stuck at a drain.
`--side priority` turns a merger into a prioritymerger instead: the low put must not pass the high one that waits.
"""

import time

from harness.cluster import Cluster, Verdict, options, require, run, say

READERS = "abc"
LOSSY = "lossy(in, a) lossy(in, b) lossy(in, c)"
BROADCAST = "(in, a, b, c, gone) {{ {0} {1}(in, gone) }}"
MERGE = "(high, low, out, gone) {{ {0} sync(m, out) {1}(m, gone) }}"
PRIORITY = "prioritymerger(high, low, m)"


def broadcast(cluster: Cluster, name: str, control: bool, rules: str) -> bool:
    cluster.deploy(name, BROADCAST.format(LOSSY if control else LOSSY.replace("lossy", "sync"), "sync"), rules)
    takes = [cluster.ask(via, f"{name}/{port}", 1, 20) for via, port in enumerate(READERS)]
    time.sleep(1)
    put = cluster.ask(0, f"{name}/in", 1, 20, "manifest")
    time.sleep(1)
    require(not any(request.done() for request in [put, *takes]), "it was not stuck")
    cluster.try_deploy(name, BROADCAST.format(LOSSY, "lossy"), "--yes", rules=rules).check()
    put.result().check()
    time.sleep(1)
    cluster.put(f"{name}/in", "next", 1, "the next item").check()
    got = [take.result().check().value for take in takes]
    say(f"the put was acknowledged, and the readers got {got}")
    return got == ["manifest"] * len(READERS)


def priority(cluster: Cluster, name: str, control: bool, rules: str) -> bool:
    cluster.deploy(name, MERGE.format(PRIORITY if control else "sync(high, m) sync(low, m)", "sync"), rules)
    high = cluster.ask(1, f"{name}/high", 1, 20, "high")
    time.sleep(1)
    cluster.ask(0, f"{name}/low", 1, 20, "low")
    take = cluster.ask(0, f"{name}/out", 1, 20)
    time.sleep(1)
    require(not high.done() and not take.done(), "it was not stuck")
    cluster.try_deploy(name, MERGE.format(PRIORITY, "lossy"), "--yes", rules=rules).check()
    say(f"the reader got {take.result().check().value}")
    return bool(take.result().value == "high")


def case() -> Verdict:
    args = options(side=("lossy", "priority"), control=False, trials=5)
    trial = broadcast if args.side == "lossy" else priority
    with Cluster(heap="512m") as cluster:
        wrong = sum(not trial(cluster, f"feed{n}", args.control, cluster.site_of(0)) for n in range(args.trials))
    return not wrong, f"a request that had waited for seconds was passed over in {wrong} of {args.trials} changes"


run(case)
