#!/usr/bin/env python3
"""Results that have room go by one that waits for the disk, and their jobs leave (promise 5; CHANGELOG.md).

On a disk of 300 MB, 120 jobs have failed once, with errors of 500 KB. Another file then leaves 75 MiB free, and one
more job fails, with an error of 10 KB. Every later attempt succeeds with 300 KB, which is taken at once. All 150 jobs
must leave by `out`. With `--control` that one job succeeds. Needs root and loop devices.
"""

from harness.cluster import Verdict, options, run
from harness.failed_jobs import all_jobs_leave


def case() -> Verdict:
    args = options(control=False, letters=10_000, value=300_000)
    return all_jobs_leave(None if args.control else "y" * args.letters, "v" * args.value)


run(case)
