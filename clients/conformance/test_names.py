"""Durable names: repeats, done, and going on after a restart."""

from driver import Driver, Rejected, as_json
from suite import Case, field, for_each_client


class Names(Case):
    @for_each_client
    def test_a_repeat_gets_its_first_outcome(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        options = {"client": "crane", "keepOutcomes": True, "startingAt": 1}
        first = driver.writer(source, **options).put("a")
        self.assertEqual(driver.writer(source, **options).put("a"), first)
        with self.rejects("CONFLICT"):
            driver.writer(source, **options).put("b")
        driver.writer(source).put("end")
        self.assertEqual(field("value", driver.reader(sink).call("consume", count=2)), [as_json("a"), as_json("end")])

    @for_each_client
    def test_a_seq_that_is_done_never_fires_again(self, driver: Driver) -> None:
        source, _ = self.cluster.new_queue()
        writer = driver.writer(source, client="crane")
        writer.put("a")
        writer.call("close")
        again = driver.writer(source, client="crane", startingAt=1)
        self.assertEqual((again.opened["doneAtOpen"], again.opened["nextSeqAtOpen"]), (1, 2))
        with self.rejects("GONE"):
            again.put("a")

    @for_each_client
    def test_a_killed_client_goes_on_where_it_was(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        doomed = Driver(driver.language)
        self.addCleanup(doomed.crash)
        self.cluster.connect(doomed).writer(source, client="crane").put_all([as_json(letter) for letter in "abcd"])
        reader = doomed.reader(sink, client="customs")
        taken = [reader.call("take") for _ in range(3)]
        reader.call("acknowledge", seq=1)
        reader.call("acknowledge", seq=3)
        reader.call("save")
        doomed.crash()

        self.assertEqual(driver.writer(source, client="crane").opened["nextSeq"], 5)
        again = driver.reader(sink, client="customs").call("consume", count=3)
        self.assertEqual(again[:2], taken[1:])
        self.assertEqual(again[2]["value"], as_json("d"))

    @for_each_client
    def test_a_restarted_writer_reads_its_kept_outcomes(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        doomed = Driver(driver.language)
        self.addCleanup(doomed.crash)
        first = self.cluster.connect(doomed).writer(give, client="crane", keepOutcomes=True)
        self.assertEqual(first.call("kept"), [])
        heard = [first.put("nobody takes this", timeoutMs=0)]
        first.call("submit", values=[as_json(number) for number in range(3_000)])
        driver.reader(get).call("consume", count=3_000)
        heard += doomed.call("outcomes")
        doomed.crash()

        again = driver.writer(give, client="crane")
        self.assertEqual(field("outcome", heard[:2]), ["refused", "completed"])
        self.assertEqual(again.call("kept"), heard)
        again.put("releases them", timeoutMs=0)
        again.call("save")
        self.assertEqual(again.call("kept"), [])

    @for_each_client
    def test_opening_a_name_ends_its_other_session(self, driver: Driver) -> None:
        give, _ = self.cluster.new_meeting()
        older = driver.writer(give, client="crane")
        driver.writer(give, client="crane")
        with self.rejects("SUPERSEDED"):
            older.put("a")

    @for_each_client
    def test_a_name_that_utf8_cannot_hold_is_not_altered(self, driver: Driver) -> None:
        source, _ = self.cluster.new_queue()
        with self.assertRaisesRegex(Rejected, "surrogate"):
            driver.writer(source, client="crane-\ud83d")

    @for_each_client
    def test_a_throwaway_name_is_erased_unless_it_holds_an_item(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        writer, reader = driver.writer(source), driver.reader(sink)
        writer.put("a")
        taken = reader.call("take")
        writer.call("close")
        reader.call("close")
        self.assertEqual(driver.writer(source, client=writer.opened["client"]).opened["nextSeq"], 1)
        self.assertEqual(driver.reader(sink, client=reader.opened["client"]).call("take"), taken)
