"""A put at a `lossy` may wait behind a take that is stuck, unsaved, at a failing server, and for nothing else."""

import unittest

from blackbox.cases import CASES
from blackbox.record import Fault, operations_of
from blackbox.suites import SUITES
from blackbox.waits import check_waits

from .test_meanings import record_of


def is_late(stuck_seq: int, stuck_until: float, lifted: float, second_step: str = "in>2 out<2",
            began: float = 1.2, sent: float = 1) -> bool:
    """The second put waits from 2 s to 6 s, while one take is open at a failing server."""
    record = record_of("lossy-busy-http-aaa", f"in>1 out<1; {second_step}; in>3 out<3; in>4 out<4")
    record.faults.append(Fault("pause", ["s2"], began, lifted, 7, 0))
    for exchange in record.exchanges:
        exchange.request["timeoutMs"] = 6000
        if exchange.method == "put" and exchange.request["seq"] == 2:
            exchange.ended = 6
        if exchange.method == "take" and exchange.request["seq"] == stuck_seq:
            exchange.server, exchange.sent, exchange.ended = "s2", sent, stuck_until
    return any(check_waits(record, operations_of(record), SUITES["presences"].cases))


def is_late_in_cut(back: float, healed: float) -> bool:
    record = record_of("timed-a", "in>1; out<1")
    record.faults.append(Fault("kill-in-cut", ["s1", "s2"], 0, 20, 21, 0, rejoined=[back, healed]))
    record.exchanges[0].request["timeoutMs"] = 9000
    record.exchanges[0].ended = 8
    return any(check_waits(record, operations_of(record), [each for each in CASES if each.name == "timed-a"]))


def is_late_behind_a_take_at(server: str) -> bool:
    """s2 is back at 1 s, and s3 cut off until 7 s. The second put waits from 2 s to 6 s."""
    record = record_of("lossy-busy-http-aaa", "in>1 out<1; in>2 out<2; in>3 out<3")
    record.faults.append(Fault("kill-in-cut", ["s2", "s3"], -5, 7, 8, 0, rejoined=[1, 7]))
    put, take = record.exchanges[2:4]
    take.server, take.sent = server, 1.5
    for exchange in put, take:
        exchange.request["timeoutMs"], exchange.ended = 6000, 6
    cases = [each for each in SUITES["presences"].cases if each.name == "lossy-busy-http-aaa"]
    return any(check_waits(record, operations_of(record), cases))


def is_answered_late(server: str, sent: float) -> bool:
    record = record_of("gather-cut", "in>1")
    record.faults.append(Fault("old-disk-in-cut", ["s2", "s3"], 0, 20, 21, 0, rejoined=[10, 20]))
    record.exchanges[0].server, record.exchanges[0].sent, record.exchanges[0].ended = server, sent, sent + 4
    return any(check_waits(record, operations_of(record), []))


def is_delivered_late(taken: float) -> bool:
    record = record_of("fed", "in>1; out<1")
    record.faults.append(Fault("kill-feeder", ["s2"], 0, 20, 21, 0))
    record.exchanges[1].request["timeoutMs"] = 9000
    record.exchanges[1].ended = taken
    return any(check_waits(record, operations_of(record), SUITES["feeds"].cases))


class WaitsTest(unittest.TestCase):
    def test_a_put_may_wait_behind_the_oldest_take(self) -> None:
        self.assertFalse(is_late(stuck_seq=2, stuck_until=6, lifted=5))

    def test_it_may_then_be_lost_when_the_takes_time_out(self) -> None:
        self.assertFalse(is_late(stuck_seq=2, stuck_until=6, lifted=5, second_step="in>2"))
        self.assertTrue(is_late(stuck_seq=1, stuck_until=6, lifted=5, second_step="in>2"))

    def test_it_is_timed_once_the_fault_or_the_request_has_ended(self) -> None:
        self.assertTrue(is_late(stuck_seq=2, stuck_until=6, lifted=3))
        self.assertTrue(is_late(stuck_seq=2, stuck_until=3, lifted=5))

    def test_it_is_timed_until_the_take_gets_stuck(self) -> None:
        self.assertFalse(is_late(stuck_seq=2, stuck_until=6, lifted=6, began=3, sent=3))
        self.assertTrue(is_late(stuck_seq=2, stuck_until=6, lifted=6, began=5, sent=5))

    def test_the_times_before_and_after_add_up(self) -> None:
        self.assertTrue(is_late(stuck_seq=2, stuck_until=6, lifted=4.2, began=3.8, sent=3.8))

    def test_a_restart_in_a_cut_is_timed_from_the_return_and_must_not_need_the_heal(self) -> None:
        self.assertFalse(is_late_in_cut(back=7, healed=19))
        self.assertTrue(is_late_in_cut(back=5, healed=19))
        self.assertTrue(is_late_in_cut(back=3, healed=7))
        self.assertTrue(is_late_in_cut(back=7, healed=7.5))

    def test_a_take_is_stuck_at_the_cut_off_site_but_not_at_the_server_that_is_back(self) -> None:
        self.assertFalse(is_late_behind_a_take_at("s3"))
        self.assertTrue(is_late_behind_a_take_at("s2"))

    def test_only_a_stopped_server_may_answer_late(self) -> None:
        self.assertFalse(is_answered_late("s2", sent=1))
        self.assertTrue(is_answered_late("s2", sent=11))
        self.assertTrue(is_answered_late("s3", sent=1))

    def test_a_fed_item_is_timed_until_it_arrives(self) -> None:
        self.assertFalse(is_delivered_late(taken=3))
        self.assertTrue(is_delivered_late(taken=6))

    def test_a_saved_take_is_no_excuse(self) -> None:
        self.assertTrue(is_late(stuck_seq=2, stuck_until=6, lifted=5, sent=0))

    def test_no_other_take_is_an_excuse(self) -> None:
        self.assertTrue(is_late(stuck_seq=1, stuck_until=6, lifted=5))
        self.assertTrue(is_late(stuck_seq=3, stuck_until=6, lifted=5))
