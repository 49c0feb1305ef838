# Millions of tiny items did not fit a smaller heap

**Found by** a model that read this journal's admissions. In `tiny_items_crash_smaller_heap`, 150 buffers get 30,000 numbers each under 6 GiB heaps.
Restarted with 256 MB, all three servers ran out of memory.

**Cause.** Each buffer keeps its first 4 MiB outside chunks, and an item takes about 70 bytes besides its own. `Spill` moved a value's bytes to disk, and kept its object.
Kept outcomes had the same fault, and `Spill` did not look at the items of keyed buffers' rows at all.

**Fix.** A copy that is over its share puts loose items and outcomes on [shelves](../shelves.md). Rows' items are spilled like other values.

**Test.** `ShelvingTest`. The script now also reads three of the buffers, and has `--kept` and `--snapshot`.

**Still open.** The rows themselves stay in the heap: 900,000 open groups of a `join` kill 256 MB servers (`many_keys_crash_smaller_heap`).
The leader's indexes by key and time would have to go to disk with them.
