"""What the tests share: one cluster of three with TLS, and one driver for each client."""

import atexit
import functools
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any, TypeVar

import grpc
from cluster import Cluster
from driver import DRIVERS, Driver, Json, Rejected
from tidelock import _ports_pb2 as wire

_Case = TypeVar("_Case", bound="Case")
_LANES = 300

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

    def connect_to_stand_in(self, driver: Driver, serve: Callable[..., Iterator[wire.Response]]) -> None:
        self.cluster.connect(driver, cluster=f"127.0.0.1:{self.start_stand_in(serve)}", authority="", token="")

    def start_stand_in(self, serve: Callable[..., Iterator[wire.Response]]) -> int:
        """`serve` plays the server's side of each stream. Returns the port."""
        session = grpc.stream_stream_rpc_method_handler(serve, wire.Request.FromString, wire.Response.SerializeToString)
        ports = grpc.method_handlers_generic_handler("tidelock.v1.Ports", {"Session": session})
        server = grpc.server(ThreadPoolExecutor(32), [ports])
        port: int = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        return port

    def rejects(self, pattern: str) -> Any:
        return self.assertRaisesRegex(Rejected, f"^{pattern}")
