"""Each kind of connector has a right history that passes, and wrong ones that are caught."""

import unittest

from blackbox.judge import judge
from blackbox.record import Exchange, Fault, Record, operations_of
from blackbox.suites import SUITES

# Steps happen one after another, parted by `;`. `in>1` puts item 1, and `out<1` takes it.
RIGHT_THEN_WRONG = {
    "fan": ["in>1 x<1 y<1 z<1; log<1", "in>1 x<1 y<1; log<1", "in>1 x<1 y<1 z<2; log<1", "in>1 x<1 y<1 z<1"],
    "merge": ["p>1 out<1; q>2 out<2", "p>1 q>2 out<1", "p>1; out<1"],
    "route": ["in>1 x<1; in>2 z<2", "in>1 x<1 y<1", "in>1"],
    "barrier": ["p>1 q>2 x<1 y<2", "p>1 q>2 x<2 y<1", "p>1 x<1; q>2 y<2"],
    "alternate": ["p>1 q>2 r>3 out<1; out<2; out<3", "p>1 q>2 r>3 out<1; out<3; out<2", "p>1 q>2 r>3 out<1; out<2"],
    "turns": ["p>1; q>2; r>3; p>4", "p>1; r>2; q>3", "p>1; q>2; r>3; q>4"],
    "overflow": ["in>1; in>2; in>3; in>4; out<1; out<2; out<3", "in>1; in>2; out<1",
                 "in>1; in>2; in>3; out<1; in>4; out<2; out<3"],
    "priority": ["low>1 out<1; high>2; out<2", "high>2; low>1 out<1; out<2"],
    "filter": ["in>1 out<1 all<1; in>60 all<60", "in>1 all<1", "in>60 out<60 all<60"],
    "letters": ["in>1; in>60; out<1", "in>1; dead-letter<1", "in>60; out<60"],
    "variable": ["in>1; out<1; in>2 out<1; out<2", "in>1; in>2; out<1", "in>1; out<2; in>2"],
    "newest": ["in>1; in>2; out<2", "in>1; out<1; out<1", "in>1; in>2; out<1; out<2", "in>1"],
    "gather": ["in>1; in>2; out<1; out<2", "in>1; in>2; out<2; out<1", "in>1; out<1; out<1", "out<1; in>1",
               "in>1; in>2; out<2"],
    "scatter": ["in>1; in>2; x<1; in>3; y<2; x<3", "in>1; in>2; in>3; x<1; y<2; x<3", "in>1; in>2; y<2; x<1"],
    "relay": ["in>1; in>2; y<2; x<1", "in>1; x<1; y<1", "in>1; in>2; x<2; x<1"],
}


def record_of(connector: str, script: str) -> Record:
    record = Record()
    for index, step in enumerate(script.split(";"), 1):
        for word in step.split():
            port, number = word.replace("<", ">").split(">")
            address = f"{connector}/{port}"
            seq = 1 + sum(each.request["port"] == address for each in record.exchanges)
            request: dict[str, object] = {"port": address, "client": "c", "seq": seq, "timeoutMs": 1000}
            answer: dict[str, object] = {"outcome": "completed", "step": str(index)}
            (request if ">" in word else answer)["value"] = {"n": int(number)}
            method = "put" if ">" in word else "take"
            record.exchanges.append(Exchange(method, request, "s1", index, index + 0.5, 200, answer))
    return record


def broken_rules(connector: str, record: Record) -> set[str]:
    cases = [case for suite in SUITES.values() for case in suite.cases if case.name == connector][:1]
    return {finding.rule for finding in judge(record, operations_of(record), cases)}


class MeaningsTest(unittest.TestCase):
    def test_right_histories_pass_and_wrong_ones_are_caught(self) -> None:
        for name, (right, *wrong) in RIGHT_THEN_WRONG.items():
            connector = f"{name}-cut"
            with self.subTest(right):
                self.assertEqual(broken_rules(connector, record_of(connector, right)), set())
            for script in wrong:
                with self.subTest(script):
                    self.assertTrue(broken_rules(connector, record_of(connector, script)) - {"progress"})

    def test_an_item_that_reaches_another_tenant_is_caught(self) -> None:
        self.assertEqual(broken_rules("tenants", record_of("tenants", "pIn>1; qIn>2; pOut<1; qOut<2")), set())
        self.assertEqual(broken_rules("tenants", record_of("tenants", "pIn>1; qIn>2; pOut<2; qOut<1")),
                         {"exactly-once"})

    def test_overlapping_operations_may_take_effect_in_either_order(self) -> None:
        record = record_of("gather-cut", "out<1; in>1")
        record.exchanges[0].ended = 3
        self.assertEqual(broken_rules("gather-cut", record), set())

    def test_a_loss_while_a_reader_waits_is_caught(self) -> None:
        record = record_of("lossy-cut", "in>1")
        request = {"port": "lossy-cut/out", "client": "c", "seq": 1, "timeoutMs": 3000}
        take = Exchange("take", request, "s1", 2, 5, 409, {"outcome": "refused", "reason": "timeout"})
        record.exchanges.append(take)
        self.assertEqual(broken_rules("lossy-cut", record), set())
        take.sent = -0.5
        self.assertEqual(broken_rules("lossy-cut", record), {"never-partial"})

    def test_a_take_forbids_a_loss_unless_it_or_an_earlier_one_was_sent_to_a_failing_server(self) -> None:
        record = record_of("lossy-cut", "in>1")
        for seq, server in (1, "s2"), (2, "s3"):
            request = {"port": "lossy-cut/out", "client": "c", "seq": seq, "timeoutMs": 6000}
            refusal = {"outcome": "refused", "reason": "timeout"}
            record.exchanges.append(Exchange("take", request, server, -2.5, 5, 409, refusal))
        record.faults.append(Fault("pause", ["s3"], -3, 0, 0.5, 0))
        self.assertEqual(broken_rules("lossy-cut", record), {"never-partial"})
        record.faults[0].victims = ["s2"]
        self.assertEqual(broken_rules("lossy-cut", record), set())

    def test_a_low_input_that_passes_a_waiting_high_put_is_caught(self) -> None:
        connector = "priority-busy-http-aaa"
        record = record_of(connector, "low>1 out<1; high>2 out<2")
        self.assertEqual(broken_rules(connector, record), set())
        high = record.exchanges[2]
        high.sent = -0.5
        self.assertEqual(broken_rules(connector, record), set(), "it had timed out")
        high.request["timeoutMs"] = 4000
        self.assertEqual(broken_rules(connector, record), {"never-partial"})
