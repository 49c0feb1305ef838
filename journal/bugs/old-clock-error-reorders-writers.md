# A clock that was corrected reorders writers

**Found by** an independent model tester of recent fixes (`faults/progress/old_clock_error_reorders_writers.py`, written again from its notes). [The shared clock](fast-clock-reorders-writers.md) caused it.

**How it shows.** One server ran ten minutes ahead. All crash and start with right clocks, that one first. A saved put then passes one on another shard that is 5 s older.

**Cause.** The server starts with its saved `clock.offset`, which now puts it ten minutes behind, and the others take its time. That lags the saved dates, so each shard counts from its own latest.
A clock that is corrected while its server runs does no harm, since the offset is saved again within 30 s.

**Failed attempt.** Ignoring the saved offset makes the script pass, and makes `--way founder` fail, which passes now: there the fast server gave its time to all, and only the offsets keep it through the crash.
A server cannot tell a corrected clock from a shorter outage, so either choice loses one case.

| Rejected on paper | Why |
|---|---|
| Undo the shared clock | The old bug needed only one restart with a wrong clock. This one needs every server down at once. |
| Use only offsets that put a server ahead | A clock that stays fast would then spread at each start, as [in a cut-off site](fast-clock-spreads-in-cut-site.md). |

**Left to try.** Save the shared time itself each second, and start no earlier than that. It would also end `fast_clock_reorders_writers --way all`, but every idle server would write to its disk without end.

**Ended in 0.4.0** by [logical time](../logical-time.md), which replaced the shared clock.
