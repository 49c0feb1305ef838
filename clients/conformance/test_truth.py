"""What a caller is told is what happened, and `done` passes nothing that it has not been told."""

from driver import Driver, as_json
from suite import Case, field, for_each_client


class Truth(Case):
    def test_a_bad_value_fails_only_itself_and_later_puts(self) -> None:
        lanes = []
        for driver in self.drivers:
            give, get = self.cluster.new_meeting()
            lanes.append((driver.writer(give, client="crane"), driver.reader(get), give))
        with self.cluster.paused(*self.cluster.ports):
            for writer, _, _ in lanes:
                writer.call("submit", values=[as_json("before"), {"json": "{oops"}, as_json("after")])
        for writer, reader, give in lanes:
            with self.subTest(writer.driver.language):
                self.assertEqual(reader.call("take")["value"], as_json("before"))
                told = [put.get("outcome") or put["error"] for put in writer.driver.call("outcomes")]
                self.assertEqual(told, ["completed", "BAD_REQUEST", "BAD_REQUEST"])
                writer.call("close")
                writer.driver.writer(give, client="crane", keepOutcomes=True).call("submit", values=[as_json("other")])
                self.assertEqual(reader.call("take")["value"], as_json("other"))
                writer.driver.call("outcomes")
                self.assertEqual(reader.call("take", timeoutMs=50).get("value"), None)

    def test_an_unknown_put_is_kept_until_a_repeat_has_heard_it(self) -> None:
        writers = [driver.writer(self.cluster.new_queue()[0], client="crane") for driver in self.drivers]
        with self.cluster.paused(*self.cluster.ports):
            for writer in writers:
                writer.send("put", value=as_json("doubtful"), timeoutMs=100)
            self.assertEqual({driver.receive()["outcome"] for driver in self.drivers}, {"unknown"})
        for writer in writers:
            with self.subTest(writer.driver.language):
                writer.put("later")
                writer.call("save")
                kept = writer.call("kept")
                self.assertEqual(field("seq", kept), [1, 2])
                self.assertEqual(writer.call("repeat", seq=1), kept[0])
                writer.call("save")
                self.assertEqual(writer.call("kept"), [])

    def test_no_put_gets_the_seq_of_an_unknown_one_that_was_rejected(self) -> None:
        writers = [driver.writer(self.cluster.new_queue()[0]) for driver in self.drivers]
        with self.cluster.paused(*self.cluster.ports):
            for writer in writers:
                writer.send("put", value={"json": "{oops"}, timeoutMs=100)
            self.assertEqual({driver.receive()["outcome"] for driver in self.drivers}, {"unknown"})
        for writer in writers:
            with self.subTest(writer.driver.language):
                with self.rejects("BAD_REQUEST: the value"):
                    writer.call("repeat", seq=1)
                with self.rejects("BAD_REQUEST: no operation after seq 1"):
                    writer.put("other")

    def test_takes_after_unknown_ones_keep_their_order_and_can_be_cancelled(self) -> None:
        lanes = []
        for driver in self.drivers:
            source, sink = self.cluster.new_queue()
            lanes.append((driver.writer(source), driver.reader(sink), driver.reader(self.cluster.new_queue()[1])))
        with self.cluster.paused(*self.cluster.ports):
            for _, reader, cancelling in lanes:
                reader.call("takes", count=4, timeoutMs=100)
                cancelling.call("takes", count=1, timeoutMs=100)
            for _, reader, cancelling in lanes:
                self.assertEqual(set(field("outcome", reader.driver.call("outcomes"))), {"unknown"})
                cancelling.call("takes", count=1)
                cancelling.call("cancel")
                reader.call("takes", count=8)
        values = [as_json(number) for number in range(8)]
        for writer, _, _ in lanes:
            with self.subTest(writer.driver.language):
                for number in range(8):
                    writer.put(number)
                cancelled, *taken = writer.driver.call("outcomes")
                self.assertEqual(cancelled["outcome"], "refused")
                self.assertEqual(field("value", taken), values)

    def test_an_abandoned_take_leaves_its_item_to_the_next(self) -> None:
        for driver in self.drivers:
            if driver.language != "typescript":
                with self.subTest(driver.language):
                    source, sink = self.cluster.new_queue()
                    reader = driver.reader(sink)
                    reader.call("abandon")
                    driver.writer(source).put_all([as_json("a"), as_json("b")])
                    self.assertEqual(reader.call("take")["value"], as_json("a"))
                    self.assertEqual(field("value", reader.call("consume", count=1)), [as_json("b")])

    @for_each_client
    def test_cancel_reaches_a_put_that_waits_for_room(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        writer = driver.writer(give, window=1)
        writer.call("submit", values=[as_json("sent")])
        writer.call("enqueue", value=as_json("unsent"))
        writer.call("cancel")
        self.assertEqual(field("outcome", driver.call("outcomes")), ["refused", "refused"])
        writer.call("submit", values=[as_json("later")])
        self.assertEqual(driver.reader(get).call("take")["value"], as_json("later"))
        driver.call("outcomes")

    @for_each_client
    def test_the_refusals_of_an_earlier_session_reach_no_new_take(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        writer, earlier = driver.writer(source), driver.reader(sink, client="customs", keepOutcomes=True)
        self.assertEqual(earlier.call("take", timeoutMs=0)["outcome"], "refused")
        writer.put_all([as_json(letter) for letter in "abc"])
        earlier.call("take")
        driver.reader(sink, client="customs").call("takes", count=3)
        self.assertEqual(field("value", driver.call("outcomes")), [as_json(letter) for letter in "abc"])

    @for_each_client
    def test_a_writer_releases_earlier_outcomes_before_its_first_put_settles(self, driver: Driver) -> None:
        give, _ = self.cluster.new_meeting()
        self.assertEqual(driver.writer(give, client="crane", keepOutcomes=True).put("a", timeoutMs=0)["seq"], 1)
        writer = driver.writer(give, client="crane")
        writer.call("submit", values=[as_json("waits")])
        writer.call("save")
        self.assertEqual(driver.writer(give, client="crane", keepOutcomes=True).opened["doneAtOpen"], 1)
        writer.call("close")
        driver.call("outcomes")

    def test_close_says_that_it_could_not_save_done(self) -> None:
        readers = []
        for driver in self.drivers:
            source, sink = self.cluster.new_queue()
            driver.writer(source).put("a")
            readers.append(driver.reader(sink, client="customs"))
            readers[-1].call("take")
        with self.cluster.paused(*self.cluster.ports):
            for reader in readers:
                reader.call("acknowledge", seq=1)
                reader.send("close")
            for driver in self.drivers:
                with self.subTest(driver.language), self.rejects("CLOSED: done may not be saved"):
                    driver.receive()
        self.cluster.leader()
