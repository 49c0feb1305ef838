"""Puts, takes and their outcomes on a healthy cluster."""

import json
from contextlib import suppress

from driver import Driver, Rejected, as_json
from suite import Case, field, for_each_client

MAX_VALUE_BYTES = 2 << 20


class Operations(Case):
    @for_each_client
    def test_values_arrive_as_they_were_sent(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        values = [
            {"json": '{ "b": 1.50,\n"a": [12345678901234567890, null] }'},
            {"hex": "00ff0a80"},
            {"hex": ""},
            {"json": '"Århus 港 \U0001f6a2"'},
            *[as_json("x" * (MAX_VALUE_BYTES - 2))] * 3,
        ]
        self.assertEqual(field("outcome", driver.writer(source).put_all(values)), ["completed"] * len(values))
        self.assertTrue(field("value", driver.reader(sink).call("consume", count=len(values))) == values)

    @for_each_client
    def test_pipelined_puts_keep_their_order(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        values = [as_json(number) for number in range(5_000)]
        driver.writer(source).call("submit", values=values)
        self.assertEqual(field("value", driver.reader(sink).call("consume", count=len(values))), values)
        self.assertEqual(field("seq", driver.call("outcomes")), list(range(1, 5_001)))

    @for_each_client
    def test_a_small_window_keeps_the_order(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        values = [as_json(number) for number in range(20)]
        self.assertEqual(field("seq", driver.writer(source, window=3).put_all(values)), list(range(1, 21)))
        self.assertEqual(field("value", driver.reader(sink, window=3).call("consume", count=20)), values)

    @for_each_client
    def test_step_ids_match_the_command_line(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        driver.writer(give).call("submit", values=[as_json(7)])
        taken = json.loads(self.cluster.run("take", get, "--json"))
        self.assertEqual(field("step", driver.call("outcomes")), [taken["step"]])

    @for_each_client
    def test_a_timeout_refuses_and_the_session_goes_on(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        reader = driver.reader(sink)
        self.assertEqual(reader.call("take", timeoutMs=50), {"outcome": "refused", "seq": 1, "reason": "timeout"})
        driver.writer(source).put("later")
        taken = reader.call("take")
        self.assertEqual((taken["seq"], taken["value"]), (2, as_json("later")))

    @for_each_client
    def test_cancel_refuses_only_what_was_waiting(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        writer = driver.writer(give)
        writer.call("submit", values=[as_json("a"), as_json("b")])
        writer.call("cancel")
        writer.call("submit", values=[as_json("c")])
        self.assertEqual(driver.reader(get).call("take")["value"], as_json("c"))
        self.assertEqual(field("outcome", driver.call("outcomes")), ["refused", "refused", "completed"])

    @for_each_client
    def test_closing_refuses_what_waits(self, driver: Driver) -> None:
        writer = driver.writer(self.cluster.new_meeting()[0])
        writer.call("submit", values=[as_json("a")])
        writer.call("close")
        self.assertEqual(field("outcome", driver.call("outcomes")), ["refused"])
        with self.rejects("CLOSED"):
            writer.put("b")

    @for_each_client
    def test_closing_a_named_writer_uses_up_no_seq(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        reader = driver.reader(get)
        for client, keeps in ("import", False), ("keeper", True):
            writer = driver.writer(give, client=client, keepOutcomes=keeps)
            writer.call("submit", values=[as_json(number) for number in (1, 2, 3)])
            reader.call("take")
            writer.call("close")
            self.assertEqual(field("error", driver.call("outcomes"))[1:], ["CLOSED", "CLOSED"])
            driver.writer(give, client=client).call("submit", values=[as_json("again")])
            self.assertEqual(reader.call("take")["value"], as_json("again"))
            self.assertEqual(field("seq", driver.call("outcomes")), [2])

    @for_each_client
    def test_a_call_that_finds_no_room_is_not_sent(self, driver: Driver) -> None:
        give, get = self.cluster.new_meeting()
        writer = driver.writer(give, window=1)
        writer.call("submit", values=[as_json("a")])
        with self.rejects("TOO_MANY: not sent"):
            writer.put("b", timeoutMs=20)
        reader = driver.reader(get)
        reader.call("take")
        writer.call("submit", values=[as_json("c")])
        self.assertEqual(reader.call("take")["value"], as_json("c"))
        self.assertEqual(field("seq", driver.call("outcomes")), [1, 2])

    @for_each_client
    def test_a_bad_value_does_not_use_up_its_seq(self, driver: Driver) -> None:
        writer = driver.writer(self.cluster.new_queue()[0])
        with self.rejects("BAD_REQUEST"):
            writer.call("put", value={"json": "{oops"})
        with self.rejects("TOO_LARGE"):
            writer.put("x" * MAX_VALUE_BYTES)
        self.assertEqual(writer.put("fine")["seq"], 1)

    @for_each_client
    def test_no_put_of_a_named_writer_passes_a_bad_value(self, driver: Driver) -> None:
        source = self.cluster.new_queue()[0]
        writer = driver.writer(source, client="import")
        writer.put("first")
        with self.rejects("BAD_REQUEST"):
            writer.call("put", value={"json": "{oops"})
        with self.rejects("BAD_REQUEST: no operation after seq 2"):
            writer.put("third")
        self.assertEqual(driver.writer(source, client="import").put("mended")["seq"], 2)

    @for_each_client
    def test_no_put_of_a_named_writer_passes_a_value_that_is_too_large(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        with suppress(Rejected):
            driver.writer(source, client="import").call("submit", values=[as_json("x" * MAX_VALUE_BYTES), as_json(2)])
        driver.call("outcomes")
        self.assertEqual(driver.reader(sink).call("take", timeoutMs=0).get("value"), None)

    @for_each_client
    def test_puts_that_wait_for_the_window_stop_only_at_the_first_bad_value(self, driver: Driver) -> None:
        for third, next_seq in (as_json(3), 6), ({"json": "{oops"}, 3):
            source = self.cluster.new_queue()[0]
            values = [as_json(1), as_json(2), third, as_json(4), as_json(5), as_json("x" * MAX_VALUE_BYTES), as_json(7)]
            with suppress(Rejected):
                driver.writer(source, client="import", window=1).call("submit", values=values)
            driver.call("outcomes")
            self.assertEqual(driver.writer(source, client="import").put("mended")["seq"], next_seq)

    @for_each_client
    def test_a_session_that_says_no_done_hears_of_the_limit(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        options = {"client": "job", "keepOutcomes": True, "startingAt": 65_537}
        with self.rejects("TOO_MANY: .*65536"):
            driver.writer(source, **options).put(1, timeoutMs=10_000)
        with self.rejects("TOO_MANY: .*65536"):
            driver.reader(sink, **options).call("take", timeoutMs=10_000)

    def test_a_numbered_command_past_the_limit_names_the_way_on(self) -> None:
        source, sink = self.cluster.new_queue()
        for words in ["put", source, "1", "--seq=65537"], ["take", sink, "--seq=65536", "--count=2"]:
            with self.assertRaisesRegex(ChildProcessError, "at most 65536 past .* collect"):
                self.cluster.run(*words, "--client=job", "--timeout=10s")

    @for_each_client
    def test_a_name_opened_in_the_wrong_direction_ends_no_session(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        writer, reader = driver.writer(source, client="service"), driver.reader(sink, client="service")
        with self.rejects("WRONG_DIRECTION: .* is an output"):
            driver.writer(sink, client="service")
        with self.rejects("WRONG_DIRECTION: .* is an input"):
            driver.reader(source, client="service")
        writer.put(7)
        self.assertEqual(reader.call("take")["value"], as_json(7))

    @for_each_client
    def test_mistakes_name_their_cause(self, driver: Driver) -> None:
        source, sink = self.cluster.new_queue()
        with self.rejects("NOT_FOUND: .*nowhere"):
            driver.writer("lanes/nowhere")
        with self.rejects("WRONG_DIRECTION: .* is an output"):
            driver.writer(sink)
        with self.rejects("WRONG_DIRECTION: .* is an input"):
            driver.reader(source)
        with self.rejects("ARGUMENT: take 1 .* has not been answered"):
            driver.reader(sink).call("acknowledge", seq=1)
        with self.rejects("ARGUMENT: put 1 .* did not end as unknown"):
            driver.writer(source).call("repeat", seq=1)
        with self.rejects("ARGUMENT: the window must be"):
            driver.writer(source, window=0)
        with self.rejects("ARGUMENT: 'harbour' is not HOST:PORT"):
            self.cluster.connect(driver, cluster="harbour")
