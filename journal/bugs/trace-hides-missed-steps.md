# `trace` left steps out and reported none skipped

**Found by** an independent model tester of the operator's tools (`faults/operations/trace_hides_missed_steps.py`).

**How it showed.** Over six changes, 1,951 of 2,607 steps were neither shown nor counted. Moves, a pause of the tracing server and the death of a leader hid some too.

**Cause.** Only steps that overflowed a tap were counted. A tap that opened before its part was installed stayed attached to nothing, the last
steps of a part that had left were never fetched, and a tap that was not polled for 3 s was dropped with its count.

**Fix.** A part numbers its steps, whether or not anybody listens. Each poll looks the part up afresh. The tracer counts the
gaps in the numbers, and asks a part's former server for the rest.

At first the numbers began again with each leader, so the last 50 ms of one that died (`--event kill`) were still hidden. Now the count is in the record of the
steps themselves (`Effect.Steps`), and goes with snapshots and moves. A field that only marks a gap was rejected: the `trace` command of earlier releases fails on unknown fields.

**Cost.** Each poll takes a task on the shard's thread. The log takes 2 to 6 bytes more each time that a region runs and fires, and such a record has format 4.

**What it left.** [The count ended with its deployment](trace-misses-brief-deployment.md).

**Tests.** `AdminTest.traceShowsOrCountsEveryStepThroughMovesAndChanges` and `traceCountsTheStepsOfALeaderThatDied`.
