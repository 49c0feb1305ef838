# Unread failed jobs stopped all work

**Found by** an independent model tester of limits. With two jobs at `failed`, workers got 4 of 123 queued jobs.

**Cause.** No job was offered while an output was long and the connector at its limit, though only work could bring it below.

**Fix.** Jobs are offered until their results have added an eighth of the limit and 4 MiB. A long output closes `in` instead. See [the rule](../limits-stop-new-work.md).

**Test.** `TinyLimitsTest.unreadFailedJobsStopNoWorker`, and `faults/progress/unread_failed_stops_all_work.py`.
