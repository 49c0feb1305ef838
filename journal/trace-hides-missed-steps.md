# `trace` left steps out and reported none skipped

**Found by** an independent model tester of the operator's tools (`faults/trace_hides_missed_steps.py`).

**How it showed.** Over six changes, 1,951 of 2,607 steps were neither shown nor counted. Moves and a pause of the tracing server hid some too.

**Cause.** Only steps that overflowed a tap were counted. A tap that opened before its part was installed stayed attached to nothing, the last
steps of a part that had left were never fetched, and a tap that was not polled for 3 s was dropped with its count.

**Fix.** A part numbers its steps under each leader, whether or not anybody listens. Each poll looks the part up afresh. The tracer counts the
gaps in the numbers, and asks a part's former server for the rest.

**Cost.** Each poll takes a task on the shard's thread.

**Not fixed** (`--event kill`). If a leader dies, its steps since the last poll, normally 50 ms of them, are neither shown nor counted. Nor are those of a part
that comes and goes between two polls. Counting them needs a count in the log. A field that only marks the gap would stop the `trace` command of earlier releases, which rejects unknown fields.

**Test.** `AdminTest.traceShowsOrCountsEveryStepThroughMovesAndChanges`.
