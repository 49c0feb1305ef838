"""The programs with which the manual introduces each client, run as they are printed."""

import re
import subprocess
import unittest

from driver import CLIENTS, JAVA, PATIENCE_SECONDS, PYTHON
from suite import shared_cluster

_ITEM = r'\{ ?.?teu.?: 2 ?\}'


class Manual(unittest.TestCase):
    def test_java(self) -> None:
        program = f"import dev.tidelock.client.*; void main() {{ {self._program('clients', 'java', 0)} }}"
        source = shared_cluster().folder / "Manual.java"
        source.write_text(program)
        self._assert_prints_the_item([*JAVA, str(source)])

    def test_python(self) -> None:
        for index in (0, 1):
            self._assert_prints_the_item([PYTHON, "-c", self._program("python", "python", index)])

    def test_typescript(self) -> None:
        self._assert_prints_the_item(["node", "--input-type=module", "--eval", self._program("typescript", "ts", 0)])

    def _program(self, page: str, language: str, index: int) -> str:
        """It is changed only to find the cluster through the environment, and to use a new queue."""
        source, sink = shared_cluster().new_queue()
        text = (CLIENTS.parent / f"docs/{page}.md").read_text()
        program: str = re.findall(f"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)[index]
        program = re.sub(r'connect\(.*?\)', "connect()", program)
        return program.replace("queue/in", source).replace("queue/out", sink)

    def _assert_prints_the_item(self, command: list[str]) -> None:
        printed = subprocess.check_output(
            command,
            cwd=CLIENTS / "typescript/target/user",
            env=shared_cluster().environment,
            timeout=PATIENCE_SECONDS,
            text=True,
        )
        self.assertRegex(printed, _ITEM)
