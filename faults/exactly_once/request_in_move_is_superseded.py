"""A request follows its port to another shard. Many names resume, and a while later each puts once through another
server, while the connector is deployed at one site after another, or with `--event move` is moved. No put may be told
that its client has resumed since."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness.cluster import Cluster, Verdict, background, options, require, run, say

QUEUE = "(in, out) { fifo<100000>(in, out) }"


def case() -> Verdict:
    args = options(event=("deploy", "move"), names=1500, servers=3)
    with Cluster(args.servers, heap="512m") as c:
        c.deploy("q", QUEUE)
        c.await_health()
        leader = c.leader("q")
        via = c.others(leader)[-1]
        names = [f"w{number}" for number in range(args.names)]
        for name in names:
            c.call("resume", {"port": "q/in", "client": name}, leader).check()

        def change(server: int) -> None:
            if args.event == "move":
                c.call("move", {"connector": "q", "to": c.servers[server].id}, leader).check()
            else:
                c.try_deploy("q", QUEUE, "--yes", rules=c.site_of(server)).check()

        puts = []
        changes = 1
        with ThreadPoolExecutor(64) as pool:
            changing = background(lambda: change((leader + 1) % args.servers))
            for name in names:
                puts.append(pool.submit(c.put, "q/in", name, 1, name, via))
                time.sleep(0.01)
                if changing.done():
                    changing.result()
                    changes += 1
                    changing = background(partial(change, (leader + changes) % args.servers))
            changing.result()
        require(changes > 1, "no change took place while the puts were sent")
        failed = [put.result() for put in puts if not put.result().ok]
        say(*failed[:1])
        return not failed, f"{len(failed)} of {args.names} puts were turned away in {changes} changes"


run(case)
