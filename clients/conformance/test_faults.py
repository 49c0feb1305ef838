"""Servers fail under all clients at once."""

from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack

from driver import Driver, as_json
from suite import Case, field


class Faults(Case):
    def test_a_killed_leader(self) -> None:
        self._deliver_each_item_once_through(self.cluster.killed)

    def test_a_paused_leader(self) -> None:
        self._deliver_each_item_once_through(self.cluster.paused)

    def test_a_hung_session_that_was_replaced_during_a_failover_stays_ended(self) -> None:
        sources = [self.cluster.new_queue()[0] for _ in self.drivers]
        hung = [driver.writer(source, client="crane") for driver, source in zip(self.drivers, sources)]
        for writer in hung:
            writer.put("a")
        successor = Driver(self.drivers[0].language)
        self.addCleanup(successor.crash)
        leader = self.cluster.leader()
        with ExitStack() as stack:
            for driver in self.drivers:
                stack.enter_context(driver.hung())
            with self.cluster.killed(leader):
                self.cluster.connect(successor)
                replacements = [successor.writer(source, client="crane") for source in sources]
        self.cluster.leader()
        for writer, replacement in zip(hung, replacements):
            with self.subTest(writer.driver.language):
                with self.rejects("SUPERSEDED"):
                    writer.put("b")
                self.assertEqual(replacement.put("c")["outcome"], "completed")

    def test_what_is_cancelled_before_it_reaches_a_leader_is_refused_though_it_could_fire(self) -> None:
        lanes = []
        for driver in self.drivers:
            source, sink = self.cluster.new_queue()
            lanes.append((driver.writer(source), driver.reader(sink)))
            lanes[-1][0].put("before")
        leader = self.cluster.leader()
        with self.cluster.paused(*self.cluster.ports.keys() - {leader}), self.cluster.killed(leader):
            for writer, reader in lanes:
                writer.call("submit", values=[as_json("cancelled")] * 2)
                writer.call("cancel")
                reader.call("takes", count=2)
                reader.call("cancel")
                writer.call("submit", values=[as_json("after")])
        for writer, reader in lanes:
            with self.subTest(writer.driver.language):
                self.assertEqual(field("outcome", writer.driver.call("outcomes")), ["refused"] * 4 + ["completed"])
                taken = reader.call("consume", count=2)
                self.assertEqual(field("value", taken), [as_json("before"), as_json("after")])
        self.cluster.leader()

    def test_an_unknown_put_is_settled_by_repeating(self) -> None:
        lanes = []
        for driver in self.drivers:
            source, sink = self.cluster.new_queue()
            lanes.append((driver.writer(source), driver.reader(sink)))
        with self.cluster.paused(*self.cluster.ports):
            for writer, _ in lanes:
                writer.send("put", value=as_json("doubtful"), timeoutMs=100)
                writer.send("repeat", seq=1, timeoutMs=100)
            heard = [driver.receive() for driver in self.drivers for _ in range(2)]
        self.assertEqual(field("outcome", heard), ["unknown"] * len(heard))
        for writer, reader in lanes:
            with self.subTest(writer.driver.language):
                settled = writer.call("repeat", seq=1)["outcome"]
                expected = {"completed": ["doubtful", "end"], "refused": ["end"]}[settled]
                writer.put("end")
                taken = reader.call("consume", count=len(expected))
                self.assertEqual(field("value", taken), list(map(as_json, expected)))

    def test_the_item_of_an_unknown_take_goes_to_the_next_take(self) -> None:
        lanes = []
        for driver in self.drivers:
            for stocked in (True, False):
                source, sink = self.cluster.new_queue()
                lanes.append((driver.writer(source), driver.reader(sink), stocked))
                if stocked:
                    lanes[-1][0].put("a")
        with self.cluster.paused(*self.cluster.ports):
            for _, reader, _ in lanes:
                reader.send("take", timeoutMs=100)
            heard = [reader.driver.receive() for _, reader, _ in lanes]
        self.assertEqual(field("outcome", heard), ["unknown"] * len(heard))
        for writer, reader, stocked in lanes:
            with self.subTest(writer.driver.language, stocked=stocked):
                writer.put_all(list(map(as_json, "b" if stocked else "ab")))
                self.assertEqual(field("value", [reader.call("take") for _ in "ab"]), list(map(as_json, "ab")))

    def _deliver_each_item_once_through(self, fault: Callable[[str], AbstractContextManager[None]]) -> None:
        """The reader's small window spreads the items over many round trips, so the fault falls among them."""
        early = [as_json(number) for number in range(2_000)]
        # These are more than a paused server's socket takes in.
        late = [as_json(letter * (1 << 20)) for letter in "abcdefghij"]
        lanes = []
        for driver in self.drivers:
            source, sink = self.cluster.new_queue()
            writer, reader = driver.writer(source, client="crane"), driver.reader(sink, client="customs", window=32)
            writer.call("submit", values=early)
            lanes.append((writer, reader, reader.call("consume", count=100)))
        leader = self.cluster.leader()
        for _, reader, _ in lanes:
            reader.send("consume", count=200)
        with fault(leader):
            for writer, reader, taken in lanes:
                taken += reader.driver.receive()
                writer.call("submit", values=late)
                reader.send("consume", count=len(early) + len(late) - len(taken))
            for writer, reader, taken in lanes:
                with self.subTest(writer.driver.language):
                    taken += reader.driver.receive()
                    puts = writer.driver.call("outcomes")
                    self.assertTrue(field("value", taken) == early + late, "items were lost, doubled or reordered")
                    self.assertEqual(field("outcome", puts), ["completed"] * len(taken))
                    self.assertEqual(len(set(field("step", puts))), len(puts))
                    writer.put("end")
                    self.assertEqual(field("value", reader.call("consume", count=1)), [as_json("end")])
        self.cluster.leader()
