# A cut-off site could not read a queue that a bag sorts into

A model that tested the [fix of a bag's order](bag-passes-item-on-stale-credit.md) found it, and that fix had brought it. A bag at one site sorted items into two fifos, and one was read at another site, with `durability: site`. While that was cut off, its reader got none of five stored items. 0.6.0 gave them all.

**Cause.** The bag must know whether that fifo is full, so the fifo was no longer split, and lay with the bag.

**Fix.** From level 4 on it is split again, and [the bag asks the other half](../asked-splits.md) before it passes an item over.

**Tests.** `NeedsTest`, `AskedSplitsTest` and `sorted_queue_stops_at_cut_site`.
