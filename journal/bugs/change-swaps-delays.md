# Change swaps delays

**Found by.** An independent model tester of changes.

**How it showed.** Inserting a line ended an hour's delay in seconds.

**Cause.** Delays that differed only in time were paired by position.

**Fix.** Keyed buffers are paired by their times first, and then by name. New times count as an edit if the identity is in doubt.

**Cost.** Some harmless changes need `--keep`.

**Test.** The script `change_swaps_delays`, and `PartwayItemsTest`.
