"""A saved request counts through every fault, until it times out or its client hangs up."""

import unittest

from blackbox.faults import KINDS
from blackbox.record import NO_ANSWER, Exchange, Fault, Record

from .test_meanings import broken_rules, record_of

LOSSY = "lossy-away-http-aaa"


def with_first_take(script: str, sent: float, ended: float, *faults: Fault, hung_up: bool = False) -> Record:
    """The take was first sent to s2, and got no answer there. The script begins at 1 s."""
    record = record_of(LOSSY, script)
    request = {"port": f"{LOSSY}/out", "client": "c", "seq": 1, "timeoutMs": 40_000}
    record.exchanges.append(Exchange("take", request, "s2", sent, ended, NO_ANSWER, {}, hung_up))
    record.faults += faults
    return record


def loss(sent: float, ended: float, *faults: Fault, hung_up: bool = False) -> set[str]:
    return broken_rules(LOSSY, with_first_take("in>1; in>2 out<2", sent, ended, *faults, hung_up=hung_up))


def flow_after_close(closed: float, *faults: Fault) -> set[str]:
    """The client learns of the step from a later repeat."""
    record = with_first_take("in>1 out<1", -9, closed, *faults, hung_up=True)
    record.exchanges[1].sent, record.exchanges[1].ended = 5, 6
    return broken_rules(LOSSY, record)


class WaitingTest(unittest.TestCase):
    def test_no_fault_excuses_a_loss_past_a_saved_take(self) -> None:
        for kind in KINDS:
            for victims in ["s1"], ["s2"], ["s1", "s2", "s3"]:
                with self.subTest(kind, victims=victims):
                    self.assertEqual(loss(-22, -20, Fault(kind, victims, -20, 1.7, 1.8, 0)), {"never-partial"})

    def test_a_take_that_was_still_on_its_way_does_not_count(self) -> None:
        self.assertEqual(loss(-20.5, -20, Fault("kill", ["s2"], -20, 1.7, 1.8, 0)), set())
        self.assertEqual(loss(-0.5, 1.8, Fault("kill", ["s1"], -1, 1.7, 1.8, 0)), set())
        self.assertEqual(loss(-5, 1.8, Fault("pause-three", ["s1", "s3", "s4"], -6, 0.5, 1.8, 0)), set())

    def test_it_counts_from_its_arrival_whether_or_not_the_server_reads_it(self) -> None:
        record = with_first_take("in>1; in>2 out<2", -3, 1.8)
        record.exchanges[-1].leaving_s, record.exchanges[-1].unread_s = 2.9, 4.7
        self.assertEqual(broken_rules(LOSSY, record), {"never-partial"})
        record.exchanges[-1].leaving_s = 3.1
        self.assertEqual(broken_rules(LOSSY, record), {"late-request"})

    def test_a_take_that_stays_open_at_a_failing_server_counts_once_that_is_well(self) -> None:
        self.assertEqual(loss(-9, 1.8, Fault("pause", ["s2"], -10, -2, 0.5, 0)), set())
        self.assertEqual(loss(-9, 1.8, Fault("pause", ["s2"], -10, -2, -1.5, 0)), {"never-partial"})

    def test_it_counts_once_a_failover_has_had_its_time(self) -> None:
        self.assertEqual(loss(-3, 1.8, Fault("kill", ["s1"], -4, 1.7, 1.8, 0)), {"never-partial"})

    def test_a_take_that_was_closed_or_has_timed_out_does_not_count(self) -> None:
        self.assertEqual(loss(-22, 1.2, hung_up=True), set())
        self.assertEqual(loss(-22, 1.8, hung_up=True), {"never-partial"})
        self.assertEqual(loss(-39, -20, Fault("kill", ["s2"], -20, -10, -9, 0)), set())

    def test_one_that_stays_counts_from_its_receipt_through_its_close(self) -> None:
        record = with_first_take("in>1; in>2 out<2", 0.5, 0.7, hung_up=True)
        record.exchanges[-1].request["stay"] = True
        self.assertEqual(broken_rules(LOSSY, record), set())
        record.exchanges[-1].receipt_s = 0.1
        self.assertEqual(broken_rules(LOSSY, record), {"never-partial"})
        record.exchanges[-1].request["stay"] = False
        self.assertEqual(broken_rules(LOSSY, record), set())

    def test_a_close_at_a_live_server_withdraws_for_good(self) -> None:
        self.assertEqual(flow_after_close(-5), {"withdrawal"})
        self.assertEqual(flow_after_close(-5, Fault("kill-all", ["s1", "s2", "s3"], -3, 0, 0.5, 0)), {"withdrawal"})
        self.assertEqual(flow_after_close(-5, Fault("kill", ["s1"], -5.1, 0, 0.5, 0)), {"withdrawal"})

    def test_a_close_that_nobody_has_heard_yet_need_not(self) -> None:
        self.assertEqual(flow_after_close(0.5), set())
        self.assertEqual(flow_after_close(-5, Fault("pause", ["s2"], -6, 0, 0.5, 0)), set())
