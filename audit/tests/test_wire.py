"""The record tells when a request left, and whether its server had read it."""

import asyncio
import socket
import sys
import unittest

from blackbox.record import NO_ANSWER, Exchange
from blackbox.wire import Endpoint, now


@unittest.skipUnless(sys.platform == "linux", "only Linux tells what another socket holds")
class WireTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_request_is_unread_until_its_server_reads_it(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            endpoint = Endpoint("s1", f"http://127.0.0.1:{listener.getsockname()[1]}")
            exchange = Exchange("take", {}, "s1", now(), float("inf"), NO_ANSWER, {}, leaving_s=float("inf"))
            call = asyncio.create_task(endpoint.call("take", {}, 30, exchange))
            async with asyncio.timeout(20):
                while not exchange.unread_s:
                    await asyncio.sleep(0.01)
                self.assertLess(exchange.leaving_s, exchange.unread_s)
                self.assertIsNone(exchange.read_s)
                with listener.accept()[0] as connection:
                    connection.recv(4096)
                    while not exchange.read_s:
                        await asyncio.sleep(0.01)
            self.assertGreater(exchange.read_s, exchange.unread_s)
            self.assertEqual((await call).status, NO_ANSWER)
