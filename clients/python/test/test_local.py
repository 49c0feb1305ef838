"""What the client decides by itself. The conformance suite covers all that needs a cluster."""

import asyncio
import math
import pickle
import socket
import threading
import unittest
from collections import namedtuple
from concurrent import futures
from unittest import mock

import tidelock
import tidelock.aio
from tidelock import Code, Payload, Pending, TidelockError
from tidelock._errands import ERRANDS
from tidelock._pacer import Pacer
from tidelock._values import to_payload


class Local(unittest.TestCase):
    def test_values_become_json_or_opaque_bytes(self) -> None:
        self.assertEqual(to_payload({"port": "Århus"}), Payload('{"port":"Århus"}'.encode()))
        self.assertEqual(to_payload("1"), Payload(b'"1"'))
        self.assertEqual(to_payload(bytearray(b"1")), Payload(b"1", opaque=True))
        self.assertRaises(ValueError, to_payload, float("nan"))

    def test_what_json_would_alter_is_refused(self) -> None:
        bay = namedtuple("bay", "row")
        for value in ({1: "a", "1": "b"}, {None: 1}, bay(3), math.inf, {1, 2}, [b"1"], "\ud800"):
            for wrapped in (value, [{"deep": (value,)}]):
                self.assertRaises((ValueError, TypeError), to_payload, wrapped)
        self.assertEqual(to_payload([(-0.0, 2**70)]).text(), "[[-0.0,1180591620717411303424]]")

    def test_a_servers_advice_lengthens_the_gap_to_at_most_half_of_the_wait(self) -> None:
        pacer = Pacer()
        for seq, (wait, advised_millis, gap) in enumerate([(0.06, 15, 0.015), (0.024, 15, 0.012), (0.06, 0, 0.002)], 1):
            pacer.sent(seq, now=seq)
            pacer.completed(seq - 1, 99, now=seq + wait / 2)
            pacer.completed(seq, advised_millis, now=seq + wait)
            self.assertAlmostEqual(pacer.wait_seconds(now=seq), gap)

    def test_addresses_are_checked_before_anything_is_dialled(self) -> None:
        for addresses in ("", "harbour", ":7400", "harbour:99999", "http://harbour:7400"):
            self.assertRaisesRegex(ValueError, "HOST:PORT", tidelock.connect, addresses)
        tidelock.connect(" localhost:7400, [::1]:7400,").close()

    def test_a_token_may_end_in_a_newline_but_not_hold_one(self) -> None:
        tidelock.connect(token="abc\r\n").close()
        self.assertRaisesRegex(ValueError, "the token has", tidelock.connect, token="abc\ndef")

    def test_a_closed_connection_opens_nothing(self) -> None:
        cluster = tidelock.connect()
        cluster.close()
        self.assertRaisesRegex(TidelockError, "closed", cluster.writer, "queue/in")

    def test_an_opening_ends_the_unfinished_openings_of_its_name_and_no_others(self) -> None:
        async def open_thrice(address: str) -> list[object]:
            async with tidelock.aio.connect(address) as cluster:
                openings = [asyncio.create_task(cluster.reader("q/out", name)) for name in ("a", "b", "a")]
                await asyncio.wait(openings, return_when=asyncio.FIRST_COMPLETED)
            return [getattr(end, "code", end) for end in await asyncio.gather(*openings, return_exceptions=True)]

        with socket.create_server(("127.0.0.1", 0)) as silent:
            ends = asyncio.run(open_thrice(f"127.0.0.1:{silent.getsockname()[1]}"))
        self.assertEqual(ends, [Code.SUPERSEDED, Code.CLOSED, Code.CLOSED])

    def test_an_interrupted_opening_does_not_go_on(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as silent:
            with tidelock.connect(f"127.0.0.1:{silent.getsockname()[1]}", connect_timeout=3600) as cluster:
                with mock.patch.object(Pending, "result", side_effect=KeyboardInterrupt):
                    self.assertRaises(KeyboardInterrupt, cluster.reader, "q/out", "customs")
                ERRANDS.run(asyncio.sleep(0))
                for session in list(cluster._connection._sessions):
                    self.assertIsNotNone(session.closing_since)

    def test_an_error_can_cross_to_another_process(self) -> None:
        error = pickle.loads(pickle.dumps(TidelockError(Code.GONE, "too late")))
        self.assertEqual((error.code, str(error)), (Code.GONE, "too late"))

    def test_a_pending_result_reaches_early_and_late_callers(self) -> None:
        early: Pending[int] = Pending()
        self.assertRaises(futures.TimeoutError, early.result, 0)
        self.assertFalse(early.future().cancel())
        threading.Timer(0.01, early.set_result, [7]).start()
        self.assertEqual(early.result(), 7)

        late: Pending[int] = Pending()
        late.set_exception(TidelockError(Code.GONE, "too late"))
        self.assertRaises(TidelockError, late.result)
        self.assertIsInstance(late.future().exception(0), TidelockError)
