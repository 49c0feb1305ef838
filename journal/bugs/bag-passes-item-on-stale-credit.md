# A bag passes over its oldest item, on a split buffer's stale credit

A model that tested 0.6.0 found it. A far reader emptied a fifo, and then a resource came. The writing half still took the fifo for full, so a younger request got the resource, in 20 of 20 rounds.

Only `lossy` and priorities kept their buffers whole. A rack's choice rests on "full" in the same way.

Such a buffer is [no longer split](../placement-needs.md), so each take at its far end crosses a cut. `NeedsTest` and `bag_passes_item_on_stale_credit` show it.

A model that tested the fix found a way that it missed, `bag_passes_item_at_merged_fifos`, and two bugs that it made: `sorted_queue_lies_at_one_site` and `moved_bag_is_refused`. All three are fixed, as the design's page tells.
