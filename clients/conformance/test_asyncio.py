"""What only the asyncio client can meet: a caller that is cancelled."""

import asyncio
import unittest

import tidelock.aio
from suite import shared_cluster


class Cancelling(unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        self.cluster = shared_cluster()
        settings = self.cluster.environment
        self.connection = tidelock.aio.connect(
            settings["TIDELOCK_CLUSTER"], authority=settings["TIDELOCK_CA"], token=settings["TIDELOCK_TOKEN"]
        )

    async def test_a_cancelled_call_loses_no_item_and_sends_no_unsent_one(self) -> None:
        give, get = self.cluster.new_meeting()
        async with self.connection as connection:
            writer, reader = await connection.writer(give, window=1), await connection.reader(get)
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(reader.take(), 0.05)
            await writer.put("for the cancelled take")
            await writer.submit("fills the window")
            with self.assertRaises(asyncio.TimeoutError):
                await asyncio.wait_for(writer.put("never sent"), 0.05)

            taken = [await reader.take(), await reader.take()]
            await writer.submit("end")
            taken.append(await reader.take())
            items = [outcome.item.parse() for outcome in taken if isinstance(outcome, tidelock.Completed)]
            self.assertEqual(items, ["for the cancelled take", "fills the window", "end"])
