"""An `undeploy` that a server has held up does nothing once a later call has named the connector (docs/api.md).

An HTTP `undeploy` with `force` goes to a paused server. After 1 s its caller closes the connection, repeats it
elsewhere, deploys the name again, and puts 20 items. Then the catalog's leader is stopped (SIGTERM), and the paused
server goes on. The items must survive. With `--fault none` the catalog keeps its leader.
"""

import os
import signal
import time

from harness.cluster import QUEUE, Cluster, Verdict, background, now, options, require, run, say

ITEMS = 20


def case() -> Verdict:
    args = options(fault=("terminate", "kill", "none"), held=("follower", "leader"), keep_open=False)
    with Cluster(heap="512m") as cluster:
        cluster.deploy("queue", QUEUE)
        connector = cluster.call("describe", {"connector": "queue"}).check().body["connector"]
        cluster.await_health()
        leader = cluster.index(cluster.call("status", {}).check().body["catalog"]["leader"])
        held, other = cluster.others(leader)
        if args.held == "leader":
            held, leader = leader, held
        undeploy = {"name": "queue", "force": True}
        rules = [{"nodes": "*", "site": cluster.servers[other].site}]
        deploy = {"name": "queue", "connector": connector, "placement": rules, "confirm": True}
        cluster.call("deploy", deploy, other).check()
        late = undeploy | cluster.as_it_is("queue")
        cluster.fail("pause", held)
        began = now()
        first = background(lambda: cluster.call("undeploy", late, held, 70 if args.keep_open else 1))
        time.sleep(1.1)
        cluster.call("undeploy", undeploy, other).check()
        cluster.call("deploy", deploy, other).check()
        for seq in range(1, ITEMS + 1):
            cluster.put("queue/in", "writer", seq, seq, other).check()
        os.kill(cluster.servers[held].pid, signal.SIGCONT)
        time.sleep(0.7)
        require(now() - began < 5, "the machine was too slow")
        if args.fault != "none":
            cluster.fail(args.fault, leader)
        say(f"fault after {now() - began:.1f} s; first call:", first.result(), f"at {first.result().at - began:.1f} s")
        time.sleep(6)
        items, last = cluster.drain("queue/out", other, 3)
        say("then", last)
        return len(items) == ITEMS, f"{ITEMS - len(items)} of {ITEMS} acknowledged items were lost"


run(case)
