# A failover ended the time in which clients return after a change

**Found by** an independent model tester of [the 2 s at the end of a change](change-forgets-arriving-take.md) (`faults/failover_ends_return_time.py`).

**How it showed.** Eight readers behind a `lossy` sent their takes during a change, and a put came a second later. The port's server was killed as the connector ran again. The item was lost past 6 of the 8 takes.

**Cause.** Only the leader's memory said that the ports were collecting. Its successor fired with the first request to come back.

**Fix.** The log says so (`Effect.Returns`), from the record that lets the part run until the time is over. Snapshots and moves carry it. A leader that finds it set gives the whole 2 s again,
since it cannot know what its predecessor had collected and not saved. The change asks its shards until none collects, where it used to sleep for 2 s.

**Cost.** After a failover in those 2 s, the steps at such ports wait for the election and 2 s more, and so does the change. Format 4, which no release has written, has one more effect.

**Tests.** `DurableWaitingTest.itHasThatTimeAgainUnderANewLeader`, for a failover, a restart from a snapshot and a move. `butNotOnceItIsOver` guards the cost.

**Not the cause** of `new_leader_passes_older_writers --fault change`, whose ports save no requests and so never collect.

**Replaced in 0.4.0**, with its tests: [a change keeps its ports open](../change-keeps-ports-open.md).
