#!/usr/bin/env python3
"""A shard that a neighbour knows to have lost items answers only 503, from its start until an operator recovers it.

A buffer's reading half gets items while its third copy is cut off. The other two then lose their files, and takes
are sent as they start. Then all servers restart without the neighbour's files, and the shard must still be stopped.
With `--adopted` the cluster was adopted before, and the third server has run ever since.
"""

import shutil
import threading
from collections import Counter
from functools import partial

from harness.backup_load import complete
from harness.backups import adopt_copies
from harness.cluster import QUEUE, Cluster, Verdict, background, options, run, until


def case() -> Verdict:
    args = options(adopted=False)
    with Cluster(heap="256m", faults=True) as c:
        statuses: Counter[int] = Counter()
        over = threading.Event()

        def poll(via: int) -> None:
            while not over.wait(0.002):
                statuses[c.take("q/out", f"eager{via}", 1, via, timeoutMs=0).status] += 1

        def stops() -> bool:
            return until(lambda: "knows of a later state" in str(c.call("status", {}).body), 40)

        c.deploy("q", QUEUE, "[{nodes: in, site: a}, {nodes: out, site: b}]")
        writing, reading = (f"groups/shard-{c.fragment('q', port)['shard']}" for port in ("in", "out"))
        if args.adopted:
            adopt_copies(c)
        c.await_health()
        c.partition("a,b", "c")
        for item in range(1, 6):
            complete(c, "put", {"port": "q/in", "client": "writer", "seq": item, "value": item}).check()
        c.take("q/out", "reader", 1).check()
        for server in 0, 1:
            c.stop(server)
        for server in 0, 1:
            shutil.rmtree(c.servers[server].data / reading)
        c.heal()
        polls = [background(partial(poll, via)) for via in range(3)]
        c.start_up()
        stopped = stops()
        c.reload()
        c.kill_everything()
        for server in range(3):
            shutil.rmtree(c.servers[server].data / writing)
        c.start_up()
        stayed = stopped and stops()
        over.set()
        for each in polls:
            each.result()
    answers = {status: count for status, count in statuses.items() if status}
    return stayed and set(answers) == {503}, f"stopped: {stopped}, and after a restart: {stayed}; takes got {answers}"


run(case)
