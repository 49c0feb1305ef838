# Millions of tiny items did not fit a smaller heap

**Found by** a model that read this journal's admissions. In `tiny_items_crash_smaller_heap`, 150 buffers get 30,000 numbers each under 6 GiB heaps.
Restarted with 256 MB, all three servers ran out of memory.

**Cause.** Each buffer keeps its first 4 MiB outside chunks, and an item takes about 70 bytes besides its own. `Spill` moved a value's bytes to disk, and kept its object.
Kept outcomes had the same fault, and `Spill` did not look at the items of keyed buffers' rows at all: 900,000 open groups killed them too (`many_keys_crash_smaller_heap`).

**Fix.** A copy that is over its share puts loose items, outcomes and rows on [shelves](../shelves.md). A part sleeps if the index of its rows would not fit.

**Test.** `ShelvingTest` and `PooledPartMemoryTest`. The first script now also reads three of the buffers, and has `--kept` and `--snapshot`.
