"""A plain queue beside a connector that may kill servers. Its items must outlast that, and a restart."""

import time

from harness.cluster import Cluster, Verdict, say

ITEMS = 10


def fill_queue(cluster: Cluster, server: int = 0) -> str:
    queue = cluster.queue_on(server)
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


def count_after_restarts(cluster: Cluster, queue: str, restarts: int, rest: float) -> int:
    """Restarts all servers so often, and then counts the items that a living one gives."""
    for _ in range(restarts):
        cluster.kill_everything()
        cluster.start_up()
        time.sleep(rest)
        cluster.reload()
        say(f"{rest} s after a restart of all, with no client: {cluster.dead()} dead")
    via = next((server for server in range(cluster.size) if cluster.alive(server)), 0)
    return len(cluster.drain(f"{queue}/out", via, patience=10)[0])
