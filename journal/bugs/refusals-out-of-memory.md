# Kept refusals filled the heap

**Found by** an independent model tester of the limits (`faults/isolation/refusals_out_of_memory.py`).

**How it showed.** Readers polled an empty queue and never said `done`. With 256 MB heaps two servers died at 2.3 million refusals, and all three at the next start.

**Cause.** The budget could only hold steps back, and a timeout writes its refusal without a step. Each also took over 100 bytes, with its own copy of the reason.

**Fix.** Timeouts are a kind of their own in `Budget`. A client that is past its allowance gets `unknown`, which is not kept, until it says `done`. One that keeps
none always gets its refusal. Since the kind is judged by itself, a shard that is overfull of refusals still serves takes and admits clients.
`Ledger` keeps a take's timeout in about 7 bytes.

**Cost.** On a full shard, such a client's timeouts and cancels are answered 300 ms later, as `unknown`. No format changed.

**Test.** `MemoryTest.refusalsThatNobodyReleases…`. The folder that 0.2.0 left starts in 90 MB, and its items are taken.

**Rejected.** Counting refusals with kept takes, as before, would have closed every reader of a shard that 0.2.0 had overfilled.
