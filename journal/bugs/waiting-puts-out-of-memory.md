# Waiting puts killed the leader

**Found by** an independent model tester of the limits (`faults/isolation/waiting_puts_out_of_memory.py`).

**How it showed.** 167 writers waited with puts of 2 MB at 25 connectors, each under its own limit.

**Cause.** A stream's first request is always read, and the engine bounded waiting puts for each connector only.

**Fix.** They count towards the shard's limit for [waiting requests](saved-takes-fill-heap.md), and get 429 past it.

**Cost.** With heaps under 1 GiB, the shard's limit comes before a connector's 64 MiB.

**Test.** `MemoryTest.waitingPutsOfManyWriters…`.
