# A fast clock let a younger saved writer go first

**Since then:** [Logical time](../logical-time.md) has replaced the shared clock. All cases of the script pass, and so do those of the two bugs that the fix had caused.

**Found by** an independent model tester of the core (`faults/progress/fast_clock_reorders_writers.py`).

**How it showed.** A server restarted with its clock a minute ahead, and led again. Its saved put passed one on another shard that was 5 s older.

**Cause.** A saved request [is dated](saved-puts-lose-order.md) by the time of day. Each leader read its own, so the difference between two leaders' clocks was added to the age.

**Fix.** `SharedClock`. A server reads its time of day once, and counts on with the monotonic clock. It asks its shards' other copies and the catalog's leader for theirs, and takes the one that has
run longest. So wrong clocks and jumps do not matter while any server keeps running. A clock that is right within the round trip is left alone.

The first version had a flaw. A fast server that started first gave its time to all, and after the next outage another server's clock was behind the saved dates.
So a server whose clock is over 0.1 s from the shared time saves the difference, and starts with it.

| Rejected on paper | Why |
|---|---|
| Date a request by when the copy first held its record | A copy that restarts forgets the age, also with right clocks. |
| The latest of all clocks | The fast server would move everybody's time, and running leaders would keep the old one. |
| The median of the copies' clocks | It fails if one copy is away, or if all clocks jump. |

**Cost.** A call to each such server every 30 s, and more in the first minute. Nothing waits for it, so a server that led before any answer came would use its own clock for that term.

**Tests.** `SharedClockTest` has the rule. `RestoreTest.aServerWhoseTimeIsWrongTakesTheOthersAndSavesIt` has the exchange and the file. Only the script shows the order on servers.

**Left open then** (`--way all`). If every server is down at once, the time starts again from one server's clock. Should that have been set back behind the saved dates, each shard counts from its own latest, and the
order between shards is lost. That was so before, but now one such clock brings it to all shards if its server starts first, and to none otherwise.
Saving an upper bound of the shared time would end it, but would make right clocks jump at each start. It was not tried, for lack of time.

The fix also caused two bugs, [in a cut-off site](fast-clock-spreads-in-cut-site.md) and [after a clock is corrected](old-clock-error-reorders-writers.md).

**Ended in 0.4.0** by [logical time](../logical-time.md), which replaced the shared clock.
