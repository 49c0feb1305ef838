# A fast clock spreads in a cut-off site

**Found by** an independent model tester of recent fixes (`faults/progress/fast_clock_spreads_in_cut_site.py`, written again from its notes). [The shared clock](fast-clock-reorders-writers.md) caused it.

**How it shows.** A cut-off site's three servers restart, and the first has its clock a minute ahead. A leader with a right clock then lets its saved put pass one at another site that is 5 s older.

**Cause.** The time that has run longest prevails, and in the site that is the fast server's. The leader reads it once in its term, so the end of the cut corrects nothing.

**No fix was tried.** These were rejected on paper.

| Idea | Why not |
|---|---|
| Undo the shared clock | The old bug needed only one restart with a wrong clock. This one needs a cut and the restart of a whole site as well. |
| Let most clocks overrule the oldest | It moves the time under running leaders, and fails when most clocks jump. |
| Date the requests again when the time is corrected | It would reorder queues in the engine in mid-term, which is no small change. |

**Ended in 0.4.0** by [logical time](../logical-time.md), which replaced the shared clock.
