"""How long a put may wait. A take that is stuck at a failing server is no excuse."""

import unittest

from blackbox.cases import CASES
from blackbox.record import Fault, operations_of
from blackbox.suites import SUITES
from blackbox.waits import check_waits

from .test_meanings import record_of


def is_late(stuck_seq: int) -> bool:
    """The second put waits from 2 s to 6 s, while one take is open at a failing server."""
    record = record_of("lossy-busy-http-aaa", "in>1 out<1; in>2 out<2; in>3 out<3; in>4 out<4")
    record.faults.append(Fault("pause", ["s2"], 1.2, 5, 7, 0))
    for exchange in record.exchanges:
        exchange.request["timeoutMs"] = 6000
        if exchange.method == "put" and exchange.request["seq"] == 2:
            exchange.ended = 6
        if exchange.method == "take" and exchange.request["seq"] == stuck_seq:
            exchange.server, exchange.sent, exchange.ended = "s2", 1, 6
    return any(check_waits(record, operations_of(record), SUITES["presences"].cases))


def is_late_in_cut(back: float, healed: float) -> bool:
    record = record_of("timed-a", "in>1; out<1")
    record.faults.append(Fault("kill-in-cut", ["s1", "s2"], 0, 20, 21, 0, rejoined=[back, healed]))
    record.exchanges[0].request["timeoutMs"] = 9000
    record.exchanges[0].ended = 8
    return any(check_waits(record, operations_of(record), [each for each in CASES if each.name == "timed-a"]))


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
    def test_a_restart_in_a_cut_is_timed_from_the_return_and_must_not_need_the_heal(self) -> None:
        self.assertFalse(is_late_in_cut(back=7, healed=19))
        self.assertTrue(is_late_in_cut(back=5, healed=19))
        self.assertTrue(is_late_in_cut(back=3, healed=7))
        self.assertTrue(is_late_in_cut(back=7, healed=7.5))

    def test_only_a_stopped_server_may_answer_late(self) -> None:
        self.assertFalse(is_answered_late("s2", sent=1))
        self.assertTrue(is_answered_late("s2", sent=11))
        self.assertTrue(is_answered_late("s3", sent=1))

    def test_a_fed_item_is_timed_until_it_arrives(self) -> None:
        self.assertFalse(is_delivered_late(taken=3))
        self.assertTrue(is_delivered_late(taken=6))

    def test_no_take_is_an_excuse(self) -> None:
        for seq in 1, 2, 3:
            self.assertTrue(is_late(stuck_seq=seq))
