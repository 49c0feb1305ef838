"""Where a token may travel, and how it is renewed."""

import queue
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
from driver import PATIENCE_SECONDS, Driver
from suite import Case, for_each_client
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
        server.start()
        self.addCleanup(server.stop, None)
        return port, heard
