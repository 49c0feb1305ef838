# A `join` with very many groups slept on a smaller heap

**Found by** the model that made [such parts sleep](tiny-items-crash-smaller-heap.md). With 900,000 open groups and heaps of 256 MB, every put got 429 (`many_keys_crash_smaller_heap --awake`).

**Cause.** The rows lay on [shelves](../shelves.md), but a leader built about 160 bytes of index for each key. A row that it changed also stayed in its heap.

**Fix.** If a `join` has shelves, its leader keeps a sorted array of hashes and row ids, at nine bytes a row (`ShelvedKeys`). A key gets its objects when it is first used.
A shelf is written again once an eighth of its rows have changed. No format changes.

**What remains.** A group is charged a quarter of what it was. In one run, 256 MB heaps held 1.6 million with short keys, and all left by `late`. With 1.8 million, the `join` still sleeps, and so does a `jobs` with too many under way.
A group that gets an item and stays open counts in full again, so a `join` of three inputs holds only as many of those as the small heap allows.

**Test.** `MemoryTest.aJoinWhoseIndexWouldNotFitCompletesItsGroupsInOrder`. The case `change_of_sleeping_join_kills_servers --tools` needs a `join` that sleeps, so it now has three times the keys.
