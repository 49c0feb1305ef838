"""What becomes of a take behind a lossy when its client gives up a silent socket, is reset or dies."""

import json
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from cluster import Cluster, wait_until
from driver import DRIVERS, Driver, Session, as_json

_HOUR_MS = 3_600_000
_TAPS = "import reo.lossy; taps(in[1..4], out[1..4]) { for i = 1..4 { lossy(in[i], out[i]) } }"


class Relay:
    """Carries connections to one server. While it is cut, it takes no new ones and keeps what the client sends."""

    def __init__(self, port: int) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.cut = False
        self.given_up = threading.Event()
        self._port = port
        self._servers: list[socket.socket] = []
        threading.Thread(target=self._accept, daemon=True).start()

    def reset(self) -> None:
        """Ends its connections as a proxy does, and is cut from then on."""
        self.cut = True
        for server in self._servers:
            with suppress(OSError):
                server.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                if self.cut:
                    client.close()
                else:
                    server = socket.create_connection(("127.0.0.1", self._port))
                    self._servers.append(server)
                    threading.Thread(target=self._requests, args=(client, server), daemon=True).start()
                    threading.Thread(target=self._responses, args=(server, client), daemon=True).start()

    def _requests(self, client: socket.socket, server: socket.socket) -> None:
        """What was kept reaches the server once the client has closed, as after a partition."""
        kept = b""
        with suppress(OSError):
            while data := client.recv(1 << 16):
                if self.cut:
                    kept += data
                else:
                    server.sendall(data)
        with suppress(OSError):
            server.sendall(kept)
            server.shutdown(socket.SHUT_WR)
        self.given_up.set()

    def _responses(self, server: socket.socket, client: socket.socket) -> None:
        with server, client, suppress(OSError):
            while data := server.recv(1 << 16):
                if not self.cut:
                    client.sendall(data)


class Waiting(unittest.TestCase):
    def setUp(self) -> None:
        self.running = ExitStack()
        self.addCleanup(self.running.close)
        self.cluster = self.running.enter_context(Cluster(1, tls=False))
        (self.cluster.folder / "taps.treo").write_text(_TAPS)
        self.cluster.run("deploy", "taps.treo")
        self.drivers = {lane: Driver(language) for lane, language in enumerate(DRIVERS, 1)}
        for driver in self.drivers.values():
            self.running.callback(driver.crash)

    def test_a_named_readers_take_stays_through_a_reset_and_its_death(self) -> None:
        relays, readers = self._open_behind_relays(client="monitor")
        for lane, reader in readers.items():
            reader.call("takes", count=2, timeoutMs=_HOUR_MS)
            reader.call("receipt")
            relays[lane].reset()
        time.sleep(2)
        for lane, driver in self.drivers.items():
            self.cluster.run("put", f"taps/in[{lane}]", '"after the reset"')
            driver.crash()
            self.cluster.run("put", f"taps/in[{lane}]", '"after the death"')
            with self.subTest(driver.language):
                kept = self.cluster.call("resume", port=f"taps/out[{lane}]", client="monitor", peek=True)["kept"]
                self.assertEqual([outcome["value"] for outcome in kept], ["after the reset", "after the death"])

    def test_a_reset_costs_a_reader_without_a_name_no_item(self) -> None:
        relays, readers = self._open_behind_relays()
        for lane, reader in readers.items():
            with self.subTest(reader.driver.language), ThreadPoolExecutor() as threads:
                reader.call("takes", count=1)
                reader.call("receipt")
                relays[lane].reset()
                wait_until("the take is withdrawn", lambda: not self._waits(f"out[{lane}]"))
                put = threads.submit(self.cluster.call, "put", port=f"taps/in[{lane}]", client="w", seq=1, value=1)
                wait_until("the put has come", lambda: put.done() or self._waits(f"in[{lane}]"))
                self.assertFalse(put.done())
                relays[lane].cut = False
                self.assertEqual(reader.driver.call("outcomes")[0]["value"], as_json(1))

    def test_giving_up_a_silent_socket_withdraws_nothing_and_dying_without_a_name_does(self) -> None:
        relays, readers = self._open_behind_relays()
        for reader in readers.values():
            reader.send("take", timeoutMs=_HOUR_MS)
        wait_until("the takes wait", lambda: self._waiting() == len(readers))
        for relay in relays.values():
            relay.cut = True
        wait_until("the sockets are given up", lambda: all(relay.given_up.is_set() for relay in relays.values()))
        time.sleep(1)

        for lane, reader in readers.items():
            with self.subTest(reader.driver.language):
                self.cluster.run("put", f"taps/in[{lane}]", '"precious"')
                relays[lane].cut = False
                self.assertEqual(reader.driver.receive()["value"], as_json("precious"))
                reader.send("take", timeoutMs=_HOUR_MS)

        wait_until("the next takes wait", lambda: self._waiting() == len(readers))
        for driver in self.drivers.values():
            driver.crash()
        wait_until("they are withdrawn", lambda: self._waiting() == 0)

    def _open_behind_relays(self, **options: object) -> tuple[dict[int, Relay], dict[int, Session]]:
        relays = {lane: Relay(self.cluster.ports["a"]) for lane in self.drivers}
        readers = {}
        for lane, driver in self.drivers.items():
            listener = self.running.enter_context(relays[lane].listener)
            self.cluster.connect(driver, cluster=f"127.0.0.1:{listener.getsockname()[1]}")
            readers[lane] = driver.reader(f"taps/out[{lane}]", **options)
        return relays, readers

    def _waits(self, name: str) -> bool:
        ports = self.cluster.call("inspect", connector="taps")["ports"]
        return any(client["waiting"] for port in ports if port["name"] == name for client in port["clients"])

    def _waiting(self) -> int:
        ports = json.loads(self.cluster.run("inspect", "taps", "--json"))["ports"]
        return sum(client["waiting"] for port in ports for client in port["clients"])
