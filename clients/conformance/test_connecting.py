"""TLS, tokens and finding the leader."""

import socket
import ssl
import time
from contextlib import suppress

from cluster import Cluster
from driver import DRIVERS, PATIENCE_SECONDS, Driver, as_json
from suite import Case, for_each_client


class Connecting(Case):
    def test_any_one_address_is_enough(self) -> None:
        for driver in self.drivers:
            source, _ = self.cluster.new_queue()
            for server in self.cluster.ports:
                with self.subTest(driver.language, server=server):
                    self.cluster.connect(driver, cluster=self.cluster.address(server))
                    self.assertEqual(driver.writer(source).put(server)["outcome"], "completed")

    @for_each_client
    def test_a_missing_or_garbled_token_is_rejected(self, driver: Driver) -> None:
        for token in ("", "garbled"):
            with self.rejects("UNAUTHENTICATED"):
                self.cluster.connect(driver, token=token).writer("lanes/in[1]")

    @for_each_client
    def test_a_token_may_end_as_its_file_does(self, driver: Driver) -> None:
        token = self.cluster.environment["TIDELOCK_TOKEN"]
        self.assertEqual(self.cluster.connect(driver, token=f"{token}\r\n").writer("lanes/in[1]").opened["nextSeq"], 1)
        with self.rejects("ARGUMENT: the token has a space"):
            self.cluster.connect(driver, token=f"Bearer {token}")

    def test_a_handshake_that_hangs_does_not_keep_the_process_alive(self) -> None:
        """Like a paused server, this socket accepts connections and says nothing."""
        with socket.create_server(("127.0.0.1", 0)) as silent:
            for language in DRIVERS:
                with self.subTest(language):
                    driver = Driver(language)
                    self.addCleanup(driver.crash)
                    self.cluster.connect(driver, cluster=f"127.0.0.1:{silent.getsockname()[1]}", connectTimeoutMs=500)
                    with self.rejects("UNREACHABLE"):
                        driver.writer("lanes/in[1]")
                    driver.stop()

    def test_a_token_has_only_its_rights(self) -> None:
        token = self.cluster.token("--client=crane-*", "--put=lanes/*")
        for driver in self.drivers:
            with self.subTest(driver.language):
                source, sink = self.cluster.new_queue()
                self.cluster.connect(driver, token=token)
                self.assertEqual(driver.writer(source, client="crane-7").put("a")["outcome"], "completed")
                with self.rejects("FORBIDDEN"):
                    driver.writer(source, client="customs")
                with self.rejects("FORBIDDEN"):
                    driver.reader(sink, client="crane-7").call("take")

    def test_only_servers_of_the_given_authority_are_trusted(self) -> None:
        self.cluster.run("credentials", "init", "--dir=stranger")
        for authority in (str(self.cluster.folder / "stranger/ca.pem"), ""):
            for driver in self.drivers:
                self.cluster.connect(driver, authority=authority, connectTimeoutMs=700)
                driver.send("open", session="stranger", kind="writer", port="lanes/in[1]")
            for driver in self.drivers:
                with self.subTest(driver.language, authority=authority), self.rejects("UNREACHABLE: cannot open"):
                    driver.receive()

    def test_a_certificate_must_name_the_host(self) -> None:
        """A stand-in server has a real server's certificate, which names 127.0.0.1 but not 127.0.0.2."""
        keys = self.cluster.folder / "tidelock-credentials/servers/a"
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(keys / "server.pem", keys / "server.key")
        tls.set_alpn_protocols(["h2"])
        for driver in self.drivers:
            for host in ("127.0.0.1", "127.0.0.2"):
                with self.subTest(driver.language, host=host), socket.create_server((host, 0)) as listener:
                    listener.settimeout(PATIENCE_SECONDS)
                    self.cluster.connect(driver, cluster=f"{host}:{listener.getsockname()[1]}", connectTimeoutMs=4000)
                    gives_up = time.monotonic() + 4
                    driver.send("open", session="stand-in", kind="writer", port="lanes/in[1]")
                    heard = b""
                    with listener.accept()[0] as plain, suppress(ssl.SSLError, ConnectionError):
                        with tls.wrap_socket(plain, server_side=True) as secured:
                            heard = secured.recv(3)
                    self.assertLess(time.monotonic(), gives_up, "a client that gave up looks like one that refused")
                    with self.rejects("UNREACHABLE"):
                        driver.receive()
                    preface = b"TID" if driver.language == "java" else b"PRI"
                    self.assertEqual(heard, preface if host == "127.0.0.1" else b"")

    @for_each_client
    def test_an_authority_that_is_no_certificate_is_named(self, driver: Driver) -> None:
        for name in ("missing.pem", "a.log"):
            with self.rejects(f"ARGUMENT: cannot read a PEM certificate from .*{name}"):
                self.cluster.connect(driver, authority=str(self.cluster.folder / name))

    def test_without_tls_and_to_a_clean_exit(self) -> None:
        with Cluster(1, tls=False) as plain:
            plain.deploy_lanes(len(DRIVERS))
            for language in DRIVERS:
                with self.subTest(language):
                    driver = Driver(language)
                    self.addCleanup(driver.crash)
                    source, sink = plain.new_queue()
                    plain.connect(driver).writer(source).put("a")
                    self.assertEqual(driver.reader(sink).call("take")["value"], as_json("a"))
                    driver.stop()
