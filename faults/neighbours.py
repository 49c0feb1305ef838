"""A plain queue beside a connector that may kill servers. Its items must outlast that, and a restart."""

import time

from cluster import Cluster, Verdict

ITEMS = 10


def fill_queue(cluster: Cluster) -> str:
    queue = cluster.queue_on(0)
    for seq in range(1, ITEMS + 1):
        cluster.put(f"{queue}/in", "crane", seq, seq).check()
    return queue


def restart_and_read(cluster: Cluster, queue: str, rest: float, patience: float) -> Verdict:
    dead = cluster.dead()
    cluster.explain_deaths()
    for server in range(cluster.size):
        if cluster.alive(server):
            cluster.stop(server, "kill")
    cluster.up()
    time.sleep(rest)
    items = cluster.drain(f"{queue}/out", patience=patience)[0]
    again = cluster.dead()
    cluster.explain_deaths()
    figure = f"{dead} servers died, and {again} after a restart; {len(items)} of {ITEMS} items could be read"
    return not dead and not again and len(items) == ITEMS, figure
