#!/usr/bin/env python3
"""Jobs that are under way can finish when a disk is short of room, since that frees it (promise 5).

On a disk of 300 MB, 120 jobs have failed once, with errors of 500 KB. Another file then leaves 75 MiB free, and one
more job fails, with five letters. Every later attempt succeeds with a small value. All 150 jobs must leave by `out`.
`--letters` sets the length of that error, and with `--control` its job succeeds. Needs root and loop devices.
"""

from harness.cluster import Verdict, options, run
from harness.failed_jobs import all_jobs_leave


def case() -> Verdict:
    args = options(control=False, letters=5)
    return all_jobs_leave(None if args.control else "y" * args.letters, 1)


run(case)
