# Upkeep made timers late

**Found by** an independent model tester of keyed buffers (`faults/progress/upkeep_makes_timers_late.py`).

**How it showed.** With no fault, twenty `dead drop`s or `purge`s of another buffer made a `delay` 7.5 s or 4.2 s late.

**Cause.** Each is a change. A table's clock went on from its last logged time, counted from the new part's first turn. So every pause was lost for good, and a handover lost up to a tick.

**Fix.** The clock counts from the earliest moment by which this server knows that the logged time had been reached. No two servers' clocks are compared, so nothing can be early. No format changes.

| After | That moment |
|---|---|
| A change that leaves the buffer on its shard | The old buffer knows it exactly. |
| A change of leader | When this copy got the record. An outage of over 250 ms is still left out, since clients may need as long to return. |

The stopped clock had one merit: no lease or group ran out while requests could not get in. So a wait that a pause has interrupted gets the lost time back, unless as much is left anyway (`Table.deadlineNanos`). That does not add up.

**Failed attempt.** At first each handover still lost 16 ms, since a record for which nobody waits lingers. A tick's record now goes at once.

**Still open.** A handover loses the time of one commit. A move, or a change that puts the buffer on another shard, loses its pause. All but a message's way of that could be saved, if the old part sent its present time with its contents.

**Test.** `UpkeepTest`. `norDoChangesOfShard` is expected to fail.
