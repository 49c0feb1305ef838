"""The examples skip no work when their names have been used for something else."""

import subprocess

from driver import EXAMPLES, PATIENCE_SECONDS, as_json
from suite import Case, field


class ReusedNames(Case):
    def test_a_second_file_is_written_whole_and_the_first_only_once(self) -> None:
        driver, path = self.drivers[0], self.cluster.folder / "two.jsonl"
        for language, (writer, _, _) in EXAMPLES.items():
            with self.subTest(language):
                source, sink = self.cluster.new_queue()
                for text in ("1\n2\n", "1\n2\n", "3\n4\n"):
                    path.write_text(text)
                    self.assertEqual(self._run(*writer, source, str(path)).returncode, 0)
                driver.writer(source).put(5)
                taken = driver.reader(sink).call("consume", count=5)
                self.assertEqual(field("value", taken), [as_json(number) for number in range(1, 6)])

    def test_the_service_stops_if_its_two_sides_are_out_of_step(self) -> None:
        driver = self.drivers[0]
        for language, (_, service, _) in EXAMPLES.items():
            for ahead in ("puts", "takes"):
                with self.subTest(language, ahead=ahead):
                    (jobs_in, jobs), (receipts, _) = self.cluster.new_queue(), self.cluster.new_queue()
                    driver.writer(jobs_in).put("job")
                    if ahead == "puts":
                        driver.writer(receipts, client="receipts").put("for a job of an earlier deployment")
                    else:
                        driver.reader(jobs, client="receipts").call("take")
                        self.cluster.run("collect", jobs, "--client=receipts")
                    self._expect_failure("out of step", *service, jobs, receipts)

    def test_a_ledger_of_other_items_is_refused(self) -> None:
        driver, path = self.drivers[0], self.cluster.folder / "old.ledger"
        path.write_text('1\t"old"\n')
        for language, (_, _, reader) in EXAMPLES.items():
            with self.subTest(language):
                source, sink = self.cluster.new_queue()
                driver.writer(source).put("new")
                self._expect_failure("ahead of the cluster", *reader, sink, str(path))
                driver.reader(sink, client="ledger").call("take")
                self._expect_failure("does not have the item of seq 1", *reader, sink, str(path))
                self.assertEqual(driver.reader(sink, client="ledger").call("take")["value"], as_json("new"))

    def _expect_failure(self, words: str, *command: str) -> None:
        ended = self._run(*command)
        self.assertIn(words, ended.stderr)
        self.assertNotEqual(ended.returncode, 0)

    def _run(self, *command: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            command, env=self.cluster.environment, capture_output=True, text=True, timeout=PATIENCE_SECONDS
        )
