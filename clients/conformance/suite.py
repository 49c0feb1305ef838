"""What the tests share: one cluster of three with TLS, and one driver for each client."""

import atexit
import functools
import unittest
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any, TypeVar

from cluster import Cluster
from driver import DRIVERS, Driver, Json, Rejected

_Case = TypeVar("_Case", bound="Case")
_LANES = 220

_running = ExitStack()
atexit.register(_running.close)


@functools.cache
def shared_cluster() -> Cluster:
    cluster = _running.enter_context(Cluster(3, tls=True))
    cluster.deploy_lanes(_LANES)
    return cluster


@functools.cache
def _shared_drivers() -> list[Driver]:
    drivers = [Driver(language) for language in DRIVERS]
    for driver in drivers:
        _running.callback(driver.crash)
    return drivers


def field(name: str, outcomes: list[Json]) -> list[Any]:
    return [outcome.get(name) for outcome in outcomes]


def for_each_client(test: Callable[[_Case, Driver], None]) -> Callable[[_Case], None]:
    def run(case: _Case) -> None:
        for driver in case.drivers:
            with case.subTest(driver.language):
                test(case, driver)

    return run


class Case(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = shared_cluster()
        self.drivers = [self.cluster.connect(driver) for driver in _shared_drivers()]

    def rejects(self, pattern: str) -> Any:
        return self.assertRaisesRegex(Rejected, f"^{pattern}")
