# `status --check` passes while an item blocks a buffer

A model that tested 0.6.0 had a put refused beside a stored item, which was reported. After a failover, move or change the report was gone, and the next put was refused again.

The report lived only in the leader's memory. A new leader's search meets other blockages again, but not one that needs the refused put.

From level 4 on such a report is logged (`SavedBlockages`), with each item's place and fingerprint. A change hands it on with the items, and it ends if the expression has gone.
It costs one effect for each blocked item, however many puts are refused. `SetAsideTest` and `check_passes_while_item_blocks` show it.

In a cut region the report lay only with the shard that made the step, and a change moves state only with the items. So one on another shard still lost its report (`--cut --fault change`).
Its home now gets a copy, ahead of the share that refuses the put. A cell's offer says that it has one, so that whoever next serves a put beside it can end the report. That costs one small message for each such refusal.
