# A server that had been away vouched for two backups

**Since then:** [A cluster that may have lost something stops](../stop-and-ask.md), which has replaced the timer. What is left is [rollbacks that no server in reach can see](../../docs/operations.md#rollbacks-that-go-unnoticed).

**Found by** an independent model tester of recent fixes (`faults/no_silent_loss/absent_server_vouches_for_backups.py`, written again from its notes).

**How it showed.** A shard's leader was killed or paused, and a queue moved away. The other two servers were put back from before the move, and the three met before the catalog's servers had started.
The queue ran on its old shard again: one item doubled, one lost.

| Cause | Fix |
|---|---|
| [One folder that was not put back](restored-server-runs-part-that-left.md) was enough. But a move needs only two copies, so that one may have missed it. | Two of three are needed. |
| Likewise, any two of the catalog's servers were enough, even one that had been away and one that was put back. | They need their own folders, or all three must answer. |
| A view that the catalog had confirmed once was trusted for good, also after a long pause or cut. | It is trusted for 6 s from when the catalog was last asked and answered. After that the server follows its shards' leaders, as one that has restarted does. |
| A leader that woke from a pause noted that its shard [was being served](restarted-copy-waits-for-catalog.md), and so could its followers. | A leader only renews a note that has not lapsed, and a follower takes one only from a leader that has one. |
| A server saved its view at once if a part came to its shard, but at leisure if one left. | `Saves` looks at the layout before, too. |

The script shows the first and the third. The others come from the tester's leads and from reading. A crash 1.5 s after the move did not show the last on servers.

**Cost.** While the catalog is out of reach, a shard that has had no leader for 6 s waits 3 s more, even if no server restarted, and each copy makes eight small calls a second. With one folder put back and another
server away, such a shard waits for the catalog. A failover there no longer asks the catalog's servers: it took 0.1 s, and 0.4 s before.

[A later fix](lapsed-bearings-stop-cut-site.md) took back part of that cost.

**Limit.** The 6 s are a timer. A server that is away for less, while a part moves and both its partners are put back and started, is still believed. That was a known issue, which `RestoreTest.norDoesOneThatHasJustSeenTheShardServed` shows. It was not tried on servers.

**Tests.** `RestoreTest.oneServerThatWasAwayDoesNotVouchForTwoThatWerePutBack` for the first three, and `SavesTest.aPartThatHasLeftIsSavedAtOnce`. Only the script pauses a leader.
