#!/usr/bin/env python3
"""An earlier release's Java, Python and TypeScript libraries pass that release's conformance suite on these servers.

`--old` is the folder of a built release, which is left as it is. `--only` picks tests by a part of their names."""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness.cluster import TIDELOCK, Verdict, options, require, run, say


def lay_out(root: Path, old: Path) -> None:
    """That release's checkout, with this one's launcher."""
    shutil.copytree(old / "clients", root / "clients", ignore=shutil.ignore_patterns("target", "node_modules"))
    (root / "bin").mkdir()
    (root / "bin/tidelock").symlink_to(TIDELOCK)
    for path in [*old.iterdir(), old / "bin/jdk.sh"]:
        if not (link := root / path.relative_to(old)).exists():
            link.symlink_to(path)


def case() -> Verdict:
    args = options(old="", only="test")
    require(args.old, "give --old")
    lines = []
    with tempfile.TemporaryDirectory(prefix="tidelock-faults-") as root:
        lay_out(Path(root), Path(args.old).absolute())
        words = [f"{root}/clients/conformance/check", "-k", args.only]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as suite:
            for line in suite.stdout or ():
                say(line.rstrip())
                lines.append(line)
    output = "".join(lines)
    ran = sum(map(int, re.findall(r"^Ran (\d+) test", output, re.M)))
    require(ran, "no test ran")
    failed = sorted(set(re.findall(r"^(?:FAIL|ERROR): (\w+)", output, re.M)))
    return not failed, f"of {ran} tests, these failed: {failed}"


run(case)
