# `status --check` passes while an item blocks a buffer

A model that tested 0.6.0 had a put refused beside a stored item, which was reported. After a failover, move or change the report was gone, and the next put was refused again.

The report lived only in the leader's memory. A new leader's search meets other blockages again, but not one that needs the refused put.

From level 4 on such a report is logged (`SavedBlockages`), with each item's place and fingerprint. A change hands it on with the items, and it ends if the expression has gone.
It costs one effect for each blocked item, however many puts are refused. `SetAsideTest` and `check_passes_while_item_blocks` show it.

One case remains. In a cut region the report lies with the shard that made the step. If the item is on another, a change still ends it, until the next put is refused (`--cut --fault change`).
A change moves state only with the items, so the report would first have to be sent to their shard. That has not been tried.
