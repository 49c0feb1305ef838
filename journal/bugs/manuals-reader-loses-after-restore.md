# The manual's readers skip new items after a restore

A model that tested 0.6.0 found it, with `manuals_reader_loses_after_restore`. The listing in routing.md skipped 17 of 20, and so did a table with the offset as its key.

**Cause.** A restore gives numbers and offsets out again, and both took the new items for repeats.

**Fix.** The listing compares its ledger with each partition's next number before it takes. The table keeps each item, and stops if an offset comes with another.

**Test.** The script runs both listings as they are printed. Its way `offset` had also passed on a warning in the manual, and no longer does.

**Cost.** A partition that is down delays the listing's start by the connect timeout. At first it stopped it, as it always had the example ledgers: a second model showed that with `down_partition_stops_manuals_reader`.
