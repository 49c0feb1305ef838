"""Picks keys and faults for a connector `q` in four partitions."""

import zlib
from itertools import combinations, count

from harness.cluster import Cluster

PARTITIONS = 4


def key_of(partition: int) -> str:
    keys = (f"k{number}" for number in count())
    return next(key for key in keys if (zlib.crc32(key.encode()) * 0x9E3779B1 % 2**32) * PARTITIONS >> 32 == partition)


def pick_victims(c: Cluster) -> tuple[set[str], int, int]:
    """Two servers that the catalog can spare, a partition that they take down, and one that they leave up."""
    catalog = set(c.call("status", {}).check().body["catalog"]["copies"])
    copies = [set(c.fragment(f"q@{index}")["copies"]) for index in range(PARTITIONS)]
    for one, other in combinations(c.servers, 2):
        pair = {one.id, other.id}
        down = [pair <= holders for holders in copies]
        if not pair <= catalog and any(down) and not all(down):
            return pair, down.index(True), down.index(False)
    raise LookupError(f"no two servers take only some partitions down: {copies}")
