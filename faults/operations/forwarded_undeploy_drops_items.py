"""An `undeploy` that has reached a server does nothing once a later call has named the connector (docs/api.md).

The link from a follower to the catalog's leader stalls. An HTTP `undeploy` with `force` goes to that follower. After
`--patience` seconds its caller closes the connection, repeats it at the leader, deploys the name again, and puts 5
items. Then the link goes on. The items must survive. With `--control` the follower is paused instead of its link.
"""

import os
import signal
import time
from contextlib import nullcontext

from harness.cluster import QUEUE, Verdict, background, now, options, run, say
from harness.slow_links import SlowLinks

ITEMS = 5


def case() -> Verdict:
    args = options(control=False, patience=0.2, trials=4)
    with SlowLinks(heap="512m") as cluster:
        cluster.deploy("queue", QUEUE)
        connector = cluster.call("describe", {"connector": "queue"}).check().body["connector"]
        losses = 0
        for trial in range(args.trials):
            cluster.await_health()
            leader = cluster.index(cluster.status()["catalog"]["leader"])
            via, third = cluster.others(leader)
            name, port = f"q{trial}", f"q{trial}/in"
            undeploy = {"name": name, "force": True}
            rules = [{"nodes": "*", "site": cluster.servers[third].site}]
            deploy = {"name": name, "connector": connector, "placement": rules}
            cluster.call("deploy", deploy, via).check()
            late = undeploy | cluster.as_it_is(name) | {"id": "late"}
            time.sleep(1)
            began = now()
            with nullcontext() if args.control else cluster.held(via, leader):
                if args.control:
                    cluster.fail("pause", via)
                first = background(lambda: cluster.call("undeploy", late, via, args.patience)).result()
                cluster.call("undeploy", undeploy, leader).check()
                cluster.call("deploy", deploy, leader).check()
                for seq in range(1, ITEMS + 1):
                    cluster.put(port, "writer", seq, seq, third).check()
            os.kill(cluster.servers[via].pid, signal.SIGCONT)
            stall = now() - began
            time.sleep(2)
            items, last = cluster.drain(f"{name}/out", third, 1)
            say(f"stall {stall:.2f} s; first call: {first}; {len(items)} of {ITEMS} items, then {last}")
            losses += len(items) < ITEMS
        return not losses, f"{losses} of {args.trials} trials lost acknowledged items"


run(case)
