"""Errors planted in single answers are caught by the rule that they break."""

import unittest
from dataclasses import replace

from blackbox.cases import CASES
from blackbox.outcomes import check_step_ids
from blackbox.record import Exchange, Fault, operations_of
from blackbox.waits import check_waits

from .test_meanings import broken_rules, record_of

QUEUE = "gather-cut"
REFUSED = {"outcome": "refused", "reason": "timeout"}


class OutcomesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.record = record_of(QUEUE, "in>1; in>2; out<1; out<2")
        self.repeat = replace(self.record.exchanges[0], sent=9, ended=10)
        self.record.exchanges.append(self.repeat)

    def breaks(self, *rules: str) -> None:
        self.assertEqual(broken_rules(QUEUE, self.record), set(rules))

    def test_a_faithful_repeat_passes(self) -> None:
        self.breaks()

    def test_a_repeat_with_another_outcome(self) -> None:
        self.repeat.status, self.repeat.answer = 409, REFUSED
        self.breaks("repeats")

    def test_an_outcome_forgotten_before_done(self) -> None:
        self.repeat.status, self.repeat.answer = 410, {"error": "gone"}
        self.breaks("done")

    def test_an_outcome_given_after_done(self) -> None:
        request = {"port": f"{QUEUE}/in", "client": "c", "done": 1}
        self.record.exchanges.append(Exchange("done", request, "s1", 7, 8, 200, {"done": 1}))
        self.breaks("done")

    def test_another_value_is_accepted(self) -> None:
        self.repeat.altered = True
        self.breaks("answers")

    def test_an_undocumented_status(self) -> None:
        self.repeat.status = 500
        self.breaks("answers")

    def test_a_put_refused_early_and_delivered(self) -> None:
        self.record.exchanges[1].status, self.record.exchanges[1].answer = 409, REFUSED
        self.breaks("timeouts", "exactly-once")

    def test_an_operation_that_stays_unknown(self) -> None:
        self.repeat.request = {**self.repeat.request, "seq": 3}
        self.repeat.status, self.repeat.answer = 503, {"outcome": "unknown", "reason": "in doubt"}
        self.breaks("progress")

    def test_a_step_id_in_two_connectors(self) -> None:
        self.assertFalse(any(check_step_ids({QUEUE: {"1", "2"}, "lossy-cut": {"3"}})))
        self.assertTrue(any(check_step_ids({QUEUE: {"1", "2"}, "lossy-cut": {"2"}})))

    def test_a_request_that_a_running_server_leaves_unread(self) -> None:
        self.repeat.unread_s = 1.2
        for victim, rules in ("s2", ["prompt-read"]), ("s1", []):
            self.record.faults = [Fault("pause", [victim], 8, 11, 12, 0)]
            self.assertEqual([each.rule for each in check_waits(self.record, [], [])], rules)

    def test_a_long_wait_counts_only_on_the_surviving_side(self) -> None:
        record = record_of("timed-a", "in>1")
        record.exchanges[0].ended = 3.5
        for victim, rules in ("s2", ["failover-time"]), ("s1", []):
            record.faults = [Fault("kill", [victim], 1.2, 5, 6, 0)]
            self.assertEqual([each.rule for each in check_waits(record, operations_of(record), CASES)], rules)
