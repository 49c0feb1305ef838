"""The library gives an unknown take's item to the next caller, and the record files it under its own take."""

import asyncio
import unittest
from dataclasses import dataclass
from typing import Any
from unittest.mock import AsyncMock, Mock

from blackbox.streaming import StreamingClient
from blackbox.tap import Tap


@dataclass
class Unknown:
    seq: int
    reason: str = "no server answers"


@dataclass
class Completed:
    seq: int
    item: Any
    step: int = 1


class Reader(StreamingClient):
    def __init__(self, *outcomes: object) -> None:
        self.role = Mock(method="take", timeout_ms=60_000)
        self._identity = {"port": "q/out", "client": "reader"}
        self._record = Mock(exchanges=[])
        self._session = Mock(next_seq=2, take=AsyncMock(side_effect=outcomes))
        self._tap, self._items, self._settled_through = Tap(), {}, 0


class StreamingTest(unittest.IsolatedAsyncioTestCase):
    async def test_an_item_that_came_to_a_later_caller_counts_for_its_own_take(self) -> None:
        reader = Reader(Unknown(1), Completed(1, Mock(parse=lambda: {"n": 7})))
        for seq in 1, 2:
            reader._tap.begun[seq] = reader._begin(seq, 60_000)
            await reader._take(reader._tap.begun[seq])
        reader._tap.reasons[1] = ""

        learnt = await asyncio.wait_for(reader._learn_outcome(reader._tap.begun[1]), 20)

        self.assertEqual([503, 503], [exchange.status for exchange in reader._tap.begun.values()])
        self.assertEqual((1, 200, {"n": 7}), (learnt.request["seq"], learnt.status, learnt.answer["value"]))
