#!/usr/bin/env python3
"""Input past a limit is refused at once, with a message that names the limit (docs/limits.md). `take --seq` and a
single `put --seq` keep their outcomes, so a job that numbers its runs reaches 65,536 operations past `done`. The next
command must end by itself, with its item or with a refusal. With `--control` it is number 65,536.
"""

import subprocess

from harness.cluster import Cluster, Verdict, finish, options, run, say


def case() -> Verdict:
    used = 65_535 if options(control=False).control else 65_536
    with Cluster() as cluster:
        cluster.deploy("q", "(in, out) { fifo<1000000>(in, out) }")
        cluster.cli("put", "q/in", "--client", "job", "--seq", 1, feed="1\n" * used).check()
        cluster.cli("put", "q/in", feed="2\n" * 10).check()
        cluster.cli("take", "q/out", "--client", "job", "--seq", 1, "--count", 32_768).check()
        cluster.cli("take", "q/out", "--client", "job", "--seq", 32_769, "--count", used - 32_768).check()
        hung = 0
        for words in ["put", "q/in", "3"], ["take", "q/out"]:
            command = cluster.start(*words, "--client", "job", "--seq", used + 1)
            try:
                say(words[0], finish(command, 20))
            except subprocess.TimeoutExpired:
                hung += 1
                say(f"{words[0]} still waits after 20 s, and has said: {command.communicate()[1].strip()}")
        return not hung, f"{hung} of 2 commands hung, at a queue that has both items and room"


run(case)
