# A fresh request got 503 as its connector moved

**Since then:** [Requests carry their generation](../requests-carry-generations.md) in place of a date, and all cases of `fresh_request_is_superseded` pass.

**Found by** a run of `faults/exactly_once/request_in_move_is_superseded.py`, in which 1 of 1,500 puts failed, and by a model developer (`faults/exactly_once/new_name_is_superseded.py`).

**How it showed.** The first did not repeat in four runs. With a new name's put every 2 ms across twelve moves, at ports that had lost tombstones, 1 of 4,381 failed.
The second script failed without such a race.

**Causes.** A shard that has just been given a port dates all its generations from then, so [other copies must vouch](reused-name-fails-at-failover.md).

1. For a name without a tombstone, they were asked only if the leader itself found the request too old. One that came within a message's way of the arrival
   passed there, and failed at its own server, which had no generation to ask about.
2. Only the shards that the request had been sent to were asked, and the other side of a change in progress. A server that woke after the move asked only the new shard.

**Fix.** Such a name is now in [a watermark](lost-tombstones-let-puts-in.md), which copies can date. A server also asks the shards that had the port in the last 64
versions of the catalog that it heard of (`Whereabouts`). The same run then failed 0 of 4,334 puts, which alone would prove little.

**The answer** to a request that cannot be shown to be new said that its client had resumed or been erased. It now says that the server cannot rule that out.

**Tests.** `GenerationsTest.aNewNameIsAskedForAgainInAGenerationThatOtherCopiesCanDate`, `ForwardingTest.soDoesACopyOfAShardThatThePortLeft…`, `WhereaboutsTest`.

**Left open then.** No copy can vouch if all have restarted since the request came (`fresh_request_is_superseded --fault all --servers 5`). Nor can a shard that has given up the
port, once 4,096 later generations have followed there (`GenerationsTest.aShardThatAPortHasLeft…`). The answer is `unknown`, and a repeat works.

For a server that knew nothing of the shard, a restart of all copies after an old `resume` looks like a new `resume` and then that restart. So a fix must tell servers something beforehand.

| Way | Why it was not built |
|---|---|
| Tell every server of each generation. | Each `resume` would cost up to 1,000 messages. |
| Save the time of day. | A jump of the clock could double an item. |
| Save the machine's monotonic time and its boot id. | It helps only if no machine restarts, and a restored VM or a time namespace could double an item. |
| Let heartbeats carry the catalog leader's clock, and save each generation's time on that clock. | It would end both cases. It changes the heartbeat, the records and all that moves them, which is too much to risk for a request whose repeat works. |
