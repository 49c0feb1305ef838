# A filtered broadcast stays slow after one short round

**Found by** an independent model tester who tried to break [optional takes](polling-readers-stall-filtered-broadcast.md), which caused it (`faults/progress/filtered_broadcast_stays_slow.py`).

**How it shows.** With no fault, subscribers 20 ms away, each behind a `lossy` and a `filter`, get 7 items a second of 55. 0.2.0 gives them all.

**Cause.** After a short round, a step leaves its optional takes to their fragments. The coordinator did not learn which they had used, so its mirrors kept them.
The next steps named those takes and were refused. That was a short round again, for ever.

**Fix.** A vote names the takes that its fragment has chosen, and the coordinator drops them from its mirrors when it commits (`FarTakes`). No decision rests on it.
Blocking the mirror until its next offer was not built: it costs a round trip, and would not mend [the trace](trace-shows-take-that-never-was.md).

**Test.** `ChurnTest.aFilteredBroadcastRegainsItsPaceAfterAShortRound` counts 30 aborted rounds a second without the fix, and none with it.

**Cost.** Two new fields in a vote's look: a bit for each hold, and a few bytes for each optional take.
