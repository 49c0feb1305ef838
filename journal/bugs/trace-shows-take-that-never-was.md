# `trace` shows takes that nobody got, and omits some that happened

**Found by** an independent model tester who tried to break [optional takes](polling-readers-stall-filtered-broadcast.md) (`faults/operations/trace_shows_take_that_never_was.py`).

**How it shows.** With polling subscribers on other shards, 8 traced takes were false and 30 of 57 were missing. Right behind a `lossy` (`--shape plain`) the bug is older.

**Cause.** The coordinator traced the holds that it had planned. Whether such a take gets its item is settled at the take's own fragment.

**Fix.** Each vote says which holds are uses, and the trace follows the last vote ([the same change](filtered-broadcast-stays-slow.md) mends the mirrors).

**Test.** `ChurnTest.aTraceShowsTheTakesThatHappenedAtOtherShards` fails for both shapes without the fix.

**Cost.** A bit for each hold in a vote that has a look.
