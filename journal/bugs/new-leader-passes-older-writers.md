# A new leader passed older writers

**Since then:** All cases of the script pass.

**Found by** an independent model tester of the core (`faults/progress/new_leader_passes_older_writers.py`). 0.2.0 has it too.

**How it showed.** Writers had waited for seconds on healthy servers. The reader's leader was killed, and a take that came meanwhile got the item of a younger writer on its own shard: 8 of 8 takes.

**Cause.** A fragment planned from its first turn. Links, the tree and the offers take two round trips, and a reservation from above takes three and up to 100 ms more.
Beside that, any change of the pieces in a view lifted all its reservations until the next review, so a bystander's failover let younger requests pass for 100 ms.

**Fix.** `Introductions`: a fragment that begins to run offers nothing until those below it have offered, and plans nothing until an echo is back from the root. A move or a change begins a fragment
in the same way, and routers are served by the same planner. Reservations are renewed in the turn in which the pieces change.

**A flaw in the first version.** Its tests all had the reader at the root, by mistake. With a fragment between the reader and the root, that one served the younger writer as soon as it was offered.
Below such a parent, the ends are offered as blocked until the echo is back.

| Design | Verdict |
|---|---|
| Wait only at the root, which knows its rank | It misses an older writer above the reader. |
| Log whether anybody waits elsewhere, and wait only then | It misses writers that came during the outage, and costs writes in ordinary use. |
| Let every brief request stay during introductions | `PledgesTest` showed refusals 200 ms late. Only one that has a near partner stays. |

**Tests.** `OrderTest.aNewLeaderPassesNoOlderWriter`, `norAnOlderReaderBehindARouter` and `aBystandersFailoverLetsNobodyPass`. `aNewLeaderWaitsOnlyBrieflyForAShardThatIsDown` guards the cost.

**A test that changed.** `PledgesTest.aLocalStepDoesNotWaitForTheCoordinatorOfStepsThatAreOver` wanted a step 10 ms after a failover, with the shard above silent. No leader can tell by then whether an older
writer waits there. The requests now come 300 ms later, and still have 10 ms. The bug that it guards against was a wait without end.

**Cost.** A region that spans shards makes its first step after two or three round trips, or more in a deep tree, 300 ms if a neighbour is down, and 700 ms at most, or [less after a slow election](introductions-delay-failover.md). The peer protocol has a new message.

**Left open then** (`--fault change`). A change ends the requests at ports that save none, and their repeats race. A part cannot wait for a repeat of which it knows nothing. It showed in 1 of 8 steps.
In 0.4.0 that ended, since [a change passes on each client's first request](../change-keeps-ports-open.md). That holds [only over HTTP](dead-client-outlives-change.md).
