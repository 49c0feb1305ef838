# Millions of tiny items do not fit a smaller heap (open)

**Found by** a model that read this journal's admissions. In `tiny_items_crash_smaller_heap`, 150 buffers get 30,000 numbers each under 6 GiB heaps.
Restarted with 256 MB, all three servers run out of memory.

**Cause.** Each buffer keeps its first 4 MiB outside chunks, and an item takes about 70 bytes besides its own. `Spill` moves a value's bytes to disk, and keeps its object.

**No fix was built.** Packing runs of items into spilled pages would not be enough, by reading. A snapshot numbers its values through all its records, so `Snapshots.read`
holds every one until it ends. `Items.describe` lists them all again for each new leader and snapshot, and so do the `Pager`s when all buffers are evicted at once. All four must work by pages.
