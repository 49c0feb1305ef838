# A large put starved while other connectors kept its shard busy

**Found by** an independent model tester of the core (`faults/isolation/large_put_starves_in_backlog.py`). [The inbox's turns](cancel-flood-stalls-neighbour.md) caused it, and no release had it.

**How it showed.** Beside 220 connectors that each put 100 KB at a time, a put of 1 MB waited for the whole 20 s of load. Admin orders waited behind it.

**Cause.** `FairQueue` counted what had been served by where the last element started. Sources with one element at a time all started at that count, so it hardly moved.

**Fix.** The count also grows by each source's share of what is served.

**Failed attempt.** Setting it to the served element's end made a quiet connector wait for a whole round of large requests, which `InboxTest` caught.

**Test.** `FairQueueTest`.
