# After an interrupted `recover`, a shard could not move

**Found by** the cluster simulator, in runs with two disasters.

**How it showed.** `status` said for good that a shard waited for its move, and named no command.

| Cause | Fix | Test |
|---|---|---|
| A survivor restarted, forgot the operator's list and was elected with the old members. Another kept that list through all later changes, so new copies asked servers that had left. | Any change of members ends the list. | The Raft script `survivors-are-outdated` |
| The catalog had not heard of the recovery, and began a move that kept a dead copy. To the group, that was a new copy which never answered. | `recover` counts that as unfinished, and `status` names it. | `CensusTest` |

**Found beside it.** A server that returned after a `recover` could know only servers that had left the catalog. The leader hailed it only once it counted as away, a minute later.
It now hails every silent member. Only seeds have shown that.

**Area:** no_silent_loss
