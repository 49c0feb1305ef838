"""The timer that a connection's sessions share."""

import asyncio
import time
import unittest
from functools import partial

from tidelock._ticker import CROWD, TICK_SECONDS, Ticker


class Crowds(unittest.IsolatedAsyncioTestCase):
    async def test_ticks_that_cost_much_come_more_seldom(self) -> None:
        ticker, ends, thrice = Ticker(), [], asyncio.Event()

        def work() -> None:
            until = time.thread_time() + TICK_SECONDS / 2
            while time.thread_time() < until:
                pass
            ends.append(time.monotonic())
            if len(ends) == 3:
                thrice.set()

        ticker.add(work)
        for _ in range(CROWD):
            ticker.add(lambda: None)
        await thrice.wait()
        self.assertGreater(ends[2] - ends[0], 8 * TICK_SECONDS)

    async def test_a_few_search_in_each_tick_and_all_in_turn(self) -> None:
        ticker, granted, enough = Ticker(), list[int](), asyncio.Event()
        asked = 0

        def search(number: int) -> None:
            nonlocal asked
            asked += 1
            if ticker.grant_search():
                granted.append(number)
            if len(granted) >= 100:
                enough.set()

        for number in range(100):
            ticker.add(partial(search, number))
        await enough.wait()
        self.assertEqual(granted[:100], list(range(100)))
        self.assertGreater(asked, 300)
