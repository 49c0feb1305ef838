# A cut-off site cannot read a queue that a bag sorts into

A model that tested the [fix of a bag's order](bag-passes-item-on-stale-credit.md) found it. It is open, and that fix brought it. A bag at one site sorted items into two fifos, and one was read at another site, with `durability: site`. While that was cut off, its reader got none of five stored items. 0.6.0 gave them all.

**Cause.** The bag must know whether that fifo is full, so the fifo is no longer split, and lies with the bag.

The bag could ask the other half before it passes an item over, as a verdict does. Then the fifo could be split again. That has not been tried. `sorted_queue_stops_at_cut_site` shows the bug.
