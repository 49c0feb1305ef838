# Stuck requests stalled a bag after a failover

**Found by** a model that tested 0.6.0, with `stuck_requests_stall_failover`. A bag held 20,000 requests that none of 1,000 resources fitted, by a test that has no index. After a kill or a move, it booked nothing for 18 to 44 s.

**Cause.** Only the leader knew which requests were stuck. The next one tested all 20 million pairs again before it could pass them over.

**Fix.** A pool saves digests of the asking items that none of its items fit, with the number below which that holds (`KnownMisfits`). Its items never change, so that stays true whatever else happens.
A new leader still searches with each request once, which rebuilds its sleepers, but tests only newer resources. A pool saves after 50,000 tests in vain, or two for each sleeper if that is more. So most never do.
Two texts are also compared without the CEL library now, which shortens the first search.

| Other option | Why not |
|---|---|
| Save the sleepers | What they lack depends on the whole region, and would have to follow each step into the log. |
| Let new requests go first meanwhile | It breaks the bag's order. |
| Index texts | The next test would be a list or a timestamp. |

**Tests.** `StuckRequestsTest`.

**Costs.** 16 bytes for each such request, and a record that needs level 4. A request is still tested again at a pool where some resource fits it, if it is stuck for another reason. So are pairs in a guard of another channel, and all pairs after `fits` has changed.
