# A bag passes over its oldest item while a far take is in doubt

A model that checked a record of 0.6.0 found it. The bag fed a full buffer on its own shard, whose reader's region was decided far away. A take was answered there, and then a resource came. The younger request got it, in 19 of 20 rounds.

The buffer looked full until the decision arrived. Only `lossy` and priorities asked whether that was certain. Keeping such buffers [whole](bag-passes-item-on-stale-credit.md) leads straight into this.

A step that gives any but a rack's oldest item now waits while one of its region's buffers lacks a place or an item only in doubt. That costs the decision's way, or an outage of the deciding shard, even if the older item could not have used that buffer.
`RackTest` and `bag_passes_item_behind_far_take` show it.

A model that tested the fix found that it missed a full `join`, whose input looks ready. That counts now too (`bag_passes_item_at_full_join`).

Another found that it left out a second bag, whose input is decided from afar. That may lack the right item whatever it holds, and a stream keeps it in doubt for ever.
So `RackDoubts` waits only for the puts that were under way when the step was found (`bag_passes_item_behind_far_put_to_bag`). Beside such a stream, each step that passes an item over costs a decision's way.

That model also found that a buffer which awaits the disk looked empty, even on one server. Younger requests got 309 of 600 takes. The step now waits for that too (`bag_passes_item_while_partner_loads`).
