"""What only the Python client can meet: a caller that is cancelled, sessions that rest, a signal, a loop that ends."""

import asyncio
import subprocess
import time
import unittest

import tidelock.aio
from driver import CLIENTS, PATIENCE_SECONDS, PYTHON
from suite import shared_cluster


class Asyncio(unittest.IsolatedAsyncioTestCase):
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

    async def test_no_gathered_put_takes_the_number_of_one_that_is_too_large(self) -> None:
        async with self.connection as connection:
            writer = await connection.writer(self.cluster.new_queue()[0], "import")
            told = await asyncio.gather(*map(writer.put, ["a", "x" * (3 << 20), "c"]), return_exceptions=True)
            self.assertEqual([isinstance(each, tidelock.Completed) for each in told], [True, False, False])

    async def test_a_rejected_value_fails_no_earlier_put_that_waits_for_the_window(self) -> None:
        async with self.connection as connection:
            writer = await connection.writer(self.cluster.new_queue()[0], "import", window=1)
            told = await asyncio.gather(*map(writer.put, [1, 2, 3, "x" * (3 << 20), 5]), return_exceptions=True)
            self.assertEqual([isinstance(each, tidelock.Completed) for each in told], [True] * 3 + [False] * 2)
            self.assertIn("no operation after seq 4", str(told[-1]))

    async def test_no_put_passes_a_cancelled_one_while_its_own_cancellation_may_be_coming(self) -> None:
        async with self.connection as connection:
            writer = await connection.writer(self.cluster.new_meeting()[0], "import", window=1)
            await writer.submit("fills the window", timeout=0.5)
            puts = [asyncio.create_task(writer.put(number)) for number in (2, 3)]
            await asyncio.sleep(0)
            for put in puts:
                put.cancel()
                time.sleep(1)
            await asyncio.gather(*puts, return_exceptions=True)
            self.assertEqual(writer.next_seq, 2)

    async def test_later_items_move_up_when_a_take_is_cancelled_that_has_its_item(self) -> None:
        source, sink = self.cluster.new_queue()
        async with self.connection as connection:
            writer, reader = await connection.writer(source), await connection.reader(sink)
            first, second = asyncio.create_task(reader.take()), asyncio.create_task(reader.take())
            await asyncio.sleep(0)
            # From here the loop does not run, so neither caller hears its item.
            puts = [await writer.submit("a"), await writer.submit("b")]
            deadline = time.monotonic() + PATIENCE_SECONDS
            while reader.outstanding and time.monotonic() < deadline:
                time.sleep(0.01)
            first.cancel()

            self.assertEqual([(await second).seq, (await reader.take()).seq], [1, 2])
            await asyncio.gather(*puts)

    async def test_idle_sessions_cost_nothing_and_still_say_done(self) -> None:
        source, sink = self.cluster.new_queue()
        async with self.connection as connection:
            writers = [await connection.writer(source) for _ in range(1_000)]
            reader = await connection.reader(sink, "resting")
            await writers[0].put("a")
            taken = await reader.take()
            # So many are a crowd, whose sessions give up their streams once, after two idle seconds.
            await asyncio.sleep(5)
            before = time.process_time()
            await asyncio.sleep(1)
            self.assertLess(time.process_time() - before, 0.05)

            reader.acknowledge(taken.seq)

            async def see_done() -> None:
                while (await connection.reader(sink, "resting", keep_outcomes=True)).done_at_open == 0:
                    await asyncio.sleep(0.1)

            await asyncio.wait_for(see_done(), PATIENCE_SECONDS)

    def test_a_process_outlives_a_loop_that_had_many_sessions(self) -> None:
        program = [PYTHON, str(CLIENTS / "conformance/drivers/end_a_loop.py"), self.cluster.new_queue()[0]]
        subprocess.run(program, env=self.cluster.environment, timeout=PATIENCE_SECONDS, check=True)

    def test_a_signal_handler_may_close_a_blocking_reader(self) -> None:
        program = [PYTHON, str(CLIENTS / "conformance/drivers/close_in_a_signal.py"), self.cluster.new_queue()[1]]
        subprocess.run(program, env=self.cluster.environment, timeout=PATIENCE_SECONDS, check=True)

    def test_a_worker_that_is_cancelled_as_its_loop_ends_saves_done(self) -> None:
        source, sink = self.cluster.new_queue()

        async def work(acknowledged: asyncio.Event) -> None:
            async with await self.connection.reader(sink, "worker") as reader:
                await (await self.connection.writer(source)).put("a")
                async for taken in reader:
                    reader.acknowledge(taken.seq)
                    acknowledged.set()

        async def leave_a_worker() -> asyncio.Task[None]:
            acknowledged = asyncio.Event()
            worker = asyncio.create_task(work(acknowledged))
            await asyncio.wait_for(acknowledged.wait(), PATIENCE_SECONDS)
            return worker

        async def read_done() -> int:
            async with self.connection as connection:
                return (await connection.reader(sink, "worker")).done_at_open

        asyncio.run(leave_a_worker())
        self.assertGreaterEqual(asyncio.run(read_done()), 1)
