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

**Test.** `UpkeepTest`.

## Other shards, and many handovers

That left two losses, which still added up.

**Another shard** lost the whole pause. It now counts from when the latest time reached it. In a move, that is the tally of the seal. In a change, the old part puts its present time before its contents.
The logged tally follows and replaces it, so the heir knows when the pause began, and gives leases that time back. An heir of 0.4.0 just applies both.

**Each handover** lost a commit, since a copy hears a time that much after it was true. A copy now keeps the readings after which it saw the clock fall behind its own (`ClockReadings`).
As leader, it shortens each delay, lease and wait of a `join` by what was lost after that began.

| Rejected on paper | Why |
|---|---|
| Let the clock catch up | An item that came after a loss would be early by it. |
| Add half a round trip | Delays need not be the same both ways, so that can be early too. |
| Send only the present time | A lease could run out in the pause, in which no result can get in. |

## Retries, and handovers before a change or restart

An independent model tester made 14 handovers between sites 40 ms apart (`handovers_still_delay_timers`). A job's retry was 1.4 to 1.5 s late, and so was a `delay` after a purge.

| Cause | Fix |
|---|---|
| A retry's row lacked when its pause began. | The pause is a fourth mark, which 0.4.0 skips. |
| Only a copy's memory knew what the clock had lost. | A new leader logs that, from level 2 on (`Effect.Arrears`). It goes with the table into snapshots, changes and moves. The next leader takes the most that it can show: what was saved at one of its readings, plus the loss since. |
| A change made a new buffer with no readings, so a handover after each change would still lose a commit. | On the same shard, each copy gives its readings to the heir, and the leader its arrears. |
| After 32 handovers, losses were merged, and then passed for an outage. This was seen in the code. | An outage is told apart when it is heard. |

**Failed attempt.** Readings were first handed to a part whose stage was incomplete. A part enters that stage only after its first pieces, so none got them.

## What remains

A server knows only that a time had been reached when the news came. So a timer is late by one message's way for each change of shard, and by one commit after any number of handovers.
Each restarted copy that comes to lead adds one more, and before `upgrade --finish` it cannot make up for earlier handovers. A handover that loses over 250 ms passes for an outage.
`UpkeepTest.whichIsNeverTooMuch` is expected to fail.
