# A `join` with very many groups slept on a smaller heap

**Found by** the model that made [such parts sleep](tiny-items-crash-smaller-heap.md). With 900,000 open groups and heaps of 256 MB, every put got 429 (`many_keys_crash_smaller_heap --awake`).

**Cause.** The rows lay on [shelves](../shelves.md), but a leader built about 160 bytes of index for each key. A row that it changed also stayed in its heap.

**Attempt.** In dc576c79, the leader kept a sorted array of hashes and row ids, at nine bytes a row, and a key got its objects when it was first used. Heaps of 256 MB then ran 1.6 million groups.

**Why it was undone.** An independent model tester of that fix gave 900,000 groups only 100 keys (`shelved_join_stops_neighbour`). A failover then stalled the shard's other connectors for 13 to 35 s, probably since each key read every shelf.
The woken `join` also used up the shard's memory, so a neighbour's empty one took 14 of 500 items. A `join` that sleeps harms only itself.

**Left to try.** That index, built in one pass, and with no charge for the rows that stay on shelves.
