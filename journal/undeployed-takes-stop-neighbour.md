# Kept takes of undeployed connectors stopped a neighbour

**Found by** the fixer of [unreserved memory](unreserved-memory.md), with `faults/memory_soak.py --load wide_rounds`. `faults/undeployed_takes_stop_neighbour.py` is the short form.

**How it showed.** Readers of many connectors took large items and never said `done`. The connectors were undeployed with `--force`. A take at another connector of the shard was still refused. Nothing was lost.

**Cause.** An undeploy keeps clients' outcomes. A part with over 256 KiB of them only stayed frozen, with its regions and its account in the shard's budget. A closed port takes no `done`, so no client could free that.
A heap dump showed ten such accounts with 81 MB, on a shard whose share was 22.

**Fix.** `Parts.retire` ends such a part as it ends a light one, and builds it again without regions, as does every later leader. Its outcomes stay as they are. `Spill` sends the values of ended parts
[to disk](upgrade-keeps-crash-loop.md) before any others, and now also the packed outcomes of light parts, which nothing had bounded. What cannot go to disk still counts (`Budget.countEnded`), or the fix would let a shard run out of heap.

**Tests.** `MemoryTest.aRetiredPartKeeps…`, `SpillTest`. The script now also repeats every take, and has `--rounds` and `--restart`.

**Not chosen.** Dropping the values would lose acknowledged takes. Packing a heavy part's outcomes as a light one's would write them all into one record, and each repeat would read all of its port's.

**Cost.** A repeat at a closed port may read from disk on the shard's thread.

**Still open.** Small outcomes stay in the heap, so two shares of them stop a shard's readers: about 330,000 small takes in a 256 MB heap, and 1.3 million in 1 GiB. Deploying the names again and saying `done` frees them.
`MemoryTest.theSmallOutcomesOfARetiredPart…` is expected to fail. Keeping a ledger's pages on disk would end this, but a leader and each snapshot copy a store outcome by outcome, and would have to share ended parts instead.
A heavy part that 0.2.0 undeployed stays frozen and counted until its name is deployed again.
