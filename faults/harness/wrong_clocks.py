"""Servers whose time of day is wrong, by libfaketime, and mergers that show which of two saved puts goes first."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import Cluster, Verdict, require, say

BODY = "(older, younger, low, out) { sync(older, high) sync(younger, high) prioritymerger(high, low, out) }"
NAMES = "m1", "m2", "m3"
FAKE = {
    "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), "")),
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    "NO_FAKE_STAT": "1",
}


@contextmanager
def clock_ahead(seconds: int) -> Iterator[None]:
    """It holds for the processes that start meanwhile."""
    require(FAKE["LD_PRELOAD"], "libfaketime is not installed")
    os.environ.update(FAKE, FAKETIME=f"{seconds:+}")
    try:
        yield
    finally:
        del os.environ["LD_PRELOAD"]


def save_puts(cluster: Cluster, rules: str) -> None:
    """Deploys the mergers. Each is left with a put at `older`, and one that came 5 s later at `younger`."""
    for name in NAMES:
        cluster.deploy(name, BODY, rules)
    for port in "older", "younger":
        for name in NAMES:
            cluster.ask(0, f"{name}/{port}", 1, 120, port)
        time.sleep(5 if port == "older" else 1)


def save_late_put(cluster: Cluster) -> None:
    """The latest date at the shard of `younger` is then 5 s after that of its first puts."""
    time.sleep(4)
    cluster.ask(0, "m1/younger", 1, 120, "younger", tag="-late")
    time.sleep(1)


def older_go_first(cluster: Cluster) -> Verdict:
    time.sleep(4)
    got = [cluster.take(f"{name}/out", "reader", 1).check().value for name in NAMES]
    say(got)
    return set(got) == {"older"}, f"the younger writer went first at {got.count('younger')} of {len(NAMES)} mergers"
