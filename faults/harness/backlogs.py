"""Large backlogs for the cases of `backup` and `restore`, whose every item can be checked."""

import hashlib
import json

from harness.cluster import Cluster

QUEUE = "(in, out) { fifo<1000000>(in, out) }"
BROADCAST = "(in, out, copy) { fifo<1000000>(in, out) fifo<1000000>(in, copy) }"


def item(number: int, size: int) -> str:
    return json.dumps(f"{number}-{hashlib.shake_128(str(number).encode()).hexdigest(size // 2)}")


def fill(cluster: Cluster, port: str, numbers: range, size: int) -> None:
    cluster.cli("put", port, feed="".join(item(number, size) + "\n" for number in numbers)).check()


def holds(cluster: Cluster, port: str, numbers: range, size: int) -> bool:
    """Whether the port gives exactly these items, in order. It takes them."""
    taken = cluster.cli("take", port, "--follow", "--timeout", "2s").check().out.splitlines()
    return taken == [item(number, size) for number in numbers]
