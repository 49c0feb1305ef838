"""Each language's three examples, as a pipeline whose programs are all killed again and again."""

import json
import subprocess
import unittest
from contextlib import ExitStack
from pathlib import Path

from cluster import wait_until
from driver import EXAMPLES, PATIENCE_SECONDS
from suite import shared_cluster

ITEMS = 400
KILLED_AT_ITEMS = (30, 90)


class Examples(unittest.TestCase):
    def test_java(self) -> None:
        self._run_pipeline("java")

    def test_python(self) -> None:
        self._run_pipeline("python")

    def test_typescript(self) -> None:
        self._run_pipeline("typescript")

    def test_opaque_bytes_reach_the_ledger_and_the_receipt_unaltered(self) -> None:
        cluster = shared_cluster()
        for language, (_, service, reader) in EXAMPLES.items():
            with self.subTest(language), ExitStack() as ending:
                (first, middle), (source, sink) = cluster.new_queue(), cluster.new_queue()
                for port in source, first:
                    cluster.call("put", port=port, client="w", seq=1, valueBase64="Ivgi")
                (ledger := cluster.folder / f"{language}.bytes").touch()
                for command in [*service, middle, source], [*reader, sink, str(ledger)]:
                    ending.callback(ending.enter_context(subprocess.Popen(command, env=cluster.environment)).kill)
                wait_until("the ledger has 2 lines", lambda: _count_lines(ledger) == 2)
                self.assertEqual(ledger.read_bytes(), b'1\t"\xf8"\n2\t{"receipt": 1, "forBase64": "Ivgi"}\n')

    def _run_pipeline(self, language: str) -> None:
        cluster = shared_cluster()
        # With no buffer after it, the writer is still at work when it is killed.
        give, get = cluster.new_meeting()
        source, sink = cluster.new_queue()
        items = [{"id": number, "port": "Århus"} for number in range(ITEMS)]
        manifest, ledger = cluster.folder / f"{language}.jsonl", cluster.folder / f"{language}.ledger"
        manifest.write_text("".join(json.dumps(item, ensure_ascii=False) + "\r\n" for item in items), "utf-8-sig")
        ledger.touch()
        writer, service, reader = EXAMPLES[language]
        commands = [[*writer, give, str(manifest)], [*service, get, source], [*reader, sink, str(ledger)]]

        for goal in (*KILLED_AT_ITEMS, ITEMS):
            programs = [subprocess.Popen(command, env=cluster.environment) for command in commands]
            try:
                wait_until(f"the ledger has {goal} lines", lambda: _count_lines(ledger) >= goal)
                if goal == ITEMS:
                    self.assertEqual(programs[0].wait(PATIENCE_SECONDS), 0)
            finally:
                for program in programs:
                    program.kill()
                    program.wait()
            if goal < ITEMS:
                self.assertLess(_count_lines(ledger), ITEMS, "the programs had finished before they were killed")
                with ledger.open("ab") as torn:
                    torn.write(b'9999\t{"rec')

        receipts = [json.loads(line.split(b"\t")[1]) for line in ledger.read_bytes().split(b"\n")[:-1]]
        self.assertEqual(receipts, [{"receipt": seq, "for": item} for seq, item in enumerate(items, 1)])


def _count_lines(ledger: Path) -> int:
    return ledger.read_bytes().count(b"\n")
