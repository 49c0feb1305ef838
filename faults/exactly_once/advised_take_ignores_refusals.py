#!/usr/bin/env python3
"""When `take --seq` cannot write all its items, the command that it prints gets exactly the rest.
The name's first three takes were refused at an empty queue. A run from --seq 1 then takes seven items, and its output
fails after a few lines, as on a full disk. With --control no take was refused."""

import json
import re
import resource
import shlex

from harness.cluster import QUEUE, Cluster, Verdict, options, require, run, say

LINE_BYTES = 100_000


def numbers(text: str) -> list[int]:
    """Those of the whole lines."""
    return [json.loads(line)["n"] for line in text.split("\n")[:-1]]


def limit_files() -> None:
    size = LINE_BYTES * 9 // 2
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))


def case() -> Verdict:
    refusals = 0 if options(control=False).control else 3
    items = list(range(1, 8))
    with Cluster(1) as c:
        c.deploy("q", QUEUE)
        numbered = "take", "q/out", "--client", "billing", "--seq", 1
        if refusals:
            require(c.cli(*numbered, "--count", refusals, "--timeout", "1s").code == 1, "the takes were not refused")
        for n in items:
            c.put("q/in", "w", n, {"n": n, "pad": "x" * LINE_BYTES}).check()
        with open(path := c.root / "lines", "w") as lines:
            first = c.cli(*numbered, "--count", refusals + len(items), stdout=lines, preexec_fn=limit_files)
        say(first.text)
        advice = re.findall(r"To get them: \S*tidelock (.*)", first.err)
        require(advice, first.text)
        before, after = numbers(path.read_text()), numbers(c.cli(*shlex.split(advice[0])).out)
        left = [item["n"] for item in c.drain("q/out")[0]]
    return before + after + left == items, f"the run wrote {before}, its command {after}, and the queue had {left}"


if __name__ == "__main__":
    run(case)
