"""Where a token may travel, and how it is renewed."""

import json
import queue
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
from driver import PATIENCE_SECONDS, Driver, as_json
from suite import Case, field, for_each_client
from tidelock import _ports_pb2 as wire

# It reaches a listener on loopback, but is no loopback address.
_ELSEWHERE = "0.0.0.0"


class Tokens(Case):
    @for_each_client
    def test_without_tls_a_token_is_only_for_loopback(self, driver: Driver) -> None:
        port, _ = self._serve(wire.Response())
        self.cluster.connect(driver, cluster=f"localhost:{port},127.0.0.2:{port},[::1]:{port}", authority="")
        for host in (_ELSEWHERE, "[::]", "localhost.invalid", "127.0.0.1.invalid"):
            self.cluster.connect(driver, cluster=f"{host}:{port}")
            self.cluster.connect(driver, cluster=f"{host}:{port}", authority="", token="")
            with self.rejects("(ARGUMENT|BAD_REQUEST): the token would travel to .* in clear text"):
                self.cluster.connect(driver, cluster=f"127.0.0.1:{port},{host}:{port}", authority="")

    @for_each_client
    def test_a_token_does_not_follow_a_redirect_off_loopback(self, driver: Driver) -> None:
        far, heard_far = self._serve(wire.Response(error=wire.Error(code=wire.Error.FORBIDDEN)))
        near, heard_near = self._serve(wire.Response(redirect=wire.Redirect(leader=f"{_ELSEWHERE}:{far}")))
        with self.rejects("FORBIDDEN"):
            self.cluster.connect(driver, cluster=f"127.0.0.1:{near}", authority="", token="secret").writer("a/in")
        self.assertEqual(heard_near.get(timeout=PATIENCE_SECONDS), "Bearer secret")
        self.assertIsNone(heard_far.get(timeout=PATIENCE_SECONDS))

    def test_a_session_outlives_its_token_only_while_the_supplier_has_a_good_one(self) -> None:
        path = self.cluster.folder / "supplied.token"
        for driver in self.drivers:
            with self.subTest(driver.language), self.rejects("UNAUTHENTICATED: the token supplier failed"):
                self.cluster.connect(driver, token="", tokenFile=str(path)).writer("lanes/in[1]")

        first, second = (json.loads(self.cluster.token("--client=*", "--put=*", "--take=*", "--json")) for _ in "12")
        path.write_text(first["token"] + "\n")
        queues = [self.cluster.new_queue() for _ in self.drivers]
        writers = [driver.writer(source) for driver, (source, _) in zip(self.drivers, queues)]
        readers = [driver.reader(sink) for driver, (_, sink) in zip(self.drivers, queues)]
        path.write_text(second["token"])
        self._revoke(first["id"])
        for writer, reader in zip(writers, readers):
            self.assertEqual(writer.put("a")["outcome"], "completed")
            self.assertEqual(reader.call("take")["value"], as_json("a"))

        self._revoke(second["id"])
        for writer in writers:
            writer.call("submit", values=[as_json("b")])
        for writer in writers:
            with self.subTest(writer.driver.language):
                # The put is in doubt if it was the request that ended the stream.
                (put,) = writer.driver.call("outcomes")
                self.assertRegex(f"{put['error']}: {put['message']}", "^(UNAUTHENTICATED|CLOSED): .*revoked")
                with self.rejects("UNAUTHENTICATED"):
                    writer.put("c")

    def test_a_put_that_was_sent_is_in_doubt_when_its_token_ends(self) -> None:
        issued = json.loads(self.cluster.token("--client=*", "--put=*", "--json"))
        for driver in self.drivers:
            writer = self.cluster.connect(driver, token=issued["token"]).writer(self.cluster.new_meeting()[0])
            writer.call("submit", values=[as_json("waits")])
            self.assertEqual(writer.put("is sent after it", timeoutMs=0)["outcome"], "unknown")
        self._revoke(issued["id"])
        for driver in self.drivers:
            with self.subTest(driver.language):
                self.assertEqual(field("error", driver.call("outcomes")), ["CLOSED"])

    def _revoke(self, token_id: str) -> None:
        for server in (self.cluster.folder / "tidelock-credentials/servers").iterdir():
            with (server / "revoked.txt").open("a") as revoked:
                print(token_id, file=revoked)
        time.sleep(1.1)  # Servers follow the file within a second.

    def _serve(self, answer: wire.Response) -> "tuple[int, queue.Queue[object]]":
        """A stand-in server without TLS. Gives its port, and each stream's authorization header."""
        heard: queue.Queue[object] = queue.Queue()

        def session(requests: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
            heard.put(dict(context.invocation_metadata()).get("authorization"))
            next(requests)
            yield answer.SerializeToString()

        methods = {"Session": grpc.stream_stream_rpc_method_handler(session)}
        server = grpc.server(ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("tidelock.v1.Ports", methods)])
        port = server.add_insecure_port("127.0.0.1:0")
        # Where there is IPv6, that is where Java takes 0.0.0.0.
        with suppress(RuntimeError):
            server.add_insecure_port(f"[::1]:{port}")
        server.start()
        self.addCleanup(server.stop, None)
        return port, heard
