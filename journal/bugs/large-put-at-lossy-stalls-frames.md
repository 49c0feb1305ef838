# A large put to a connector with a `lossy` stalled its neighbours' steps across shards

**Since then:** Other connectors' frames no longer wait for such a flood (`InboxTest.aFloodAtALossyHoldsBackNoOtherConnectorsFramesOrRequests`).

**Found by** an independent model tester of the inbox's fixes. Only the name of its script was kept, and `faults/isolation/large_put_at_lossy_stalls_frames.py` was written anew from that.
[Letting frames follow such requests](lossy-passes-take-in-backlog.md) caused it. Commit 36974966 does not have it.

**How it showed.** 220 connectors kept a shard busy with puts of 100 KB, and one with a `lossy` got puts of 2 MB. A third connector's steps across that shard took 12 to 18 s in place of 0.6 s.

**Cause.** A large request's turn comes when every other source has been served as many bytes, here after 20 rounds. Every frame waited behind it, and a step needs several in a row.

**Fix.** If frames are left after a batch, they and the requests that they follow are run out of turn, oldest first, until these have had a batch's bytes. That keeps each connector's order, and no frame passes such a request.
A flood that has had its batch in turn gets no more. The steps take 0.7 s at most.

**A first try** left admin orders waiting for the turn of a large put that had already run, and `large_put_starves_in_backlog` failed on its `inspect`. An order now runs as soon as it is the oldest task.

**Mended after another independent model tester's attempt** (`--lossies`). If the busy connectors had a `lossy` too, their requests used up those bytes in turn, and steps still took up to 24 s.
Now only requests that are older than the oldest frame count (`InboxTest.norIfAllTheBusyConnectorsHaveALossy`).

**Set aside.** Undoing the cause would bring back the lost items. Following only requests at the `lossy`'s own port is not enough, since those wait behind their connector's large put.

**Cost.** While frames wait in a backlog, they and the connectors with a `lossy` or a priority can take about half of the shard. Such a batch also scans the backlog.
Frames still wait for the whole of a flood at such a connector, which was a known issue.

**Tests.** `InboxTest.aFrameDoesNotWaitForTheTurnOfALargeRequestThatItFollows`. `aFloodThatFramesFollowLeavesOtherConnectorsTheirTurns` guards the cost, and `FairQueueTest` the orders.
