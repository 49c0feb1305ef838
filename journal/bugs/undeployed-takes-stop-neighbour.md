# Kept takes of undeployed connectors stopped a neighbour

**Found by** the model fixer of [unreserved memory](../unreserved-memory.md), with `faults/isolation/memory_soak.py --load wide_rounds`. `faults/isolation/undeployed_takes_stop_neighbour.py` is the short form.

**How it showed.** Readers of many connectors took large items and never said `done`. The connectors were undeployed with `--force`. A take at another connector of the shard was still refused. Nothing was lost.

**Cause.** An undeploy keeps clients' outcomes. A part with over 256 KiB of them only stayed frozen, with its regions and its account in the shard's budget. A closed port takes no `done`, so no client could free that.
A heap dump showed ten such accounts with 81 MB, on a shard whose share was 22.

**Fix.** `Parts.retire` ends such a part as it ends a light one, and builds it again without regions, as does every later leader. Its outcomes stay as they are. `Spill` sends the values of ended parts
[to disk](upgrade-keeps-crash-loop.md) before any others, and now also the packed outcomes of light parts, which nothing had bounded. What cannot go to disk still counts (`Budget.countEnded`), or the fix would let a shard run out of heap.

**Tests.** `MemoryTest.aRetiredPartKeeps…`, `SpillTest`. The script now also repeats every take, and has `--rounds` and `--restart`.

**Not chosen.** Dropping the values would lose acknowledged takes. Packing a heavy part's outcomes as a light one's would write them all into one record, and each repeat would read all of its port's.

**Cost.** A repeat at a closed port may read from disk on the shard's thread.

## Small outcomes

Small outcomes still stayed in the heap, so two shares of them stopped a shard's readers for good: about 330,000 small takes in a 256 MB heap. `faults/isolation/small_outcomes_stop_neighbour.py` shows it.

**Fix.** The leader packs an ended part's outcomes into bundles of 64 KiB, half a MiB for each commit (`Bundling`). A bundle is an effect with one value, so `Spill` sends it to disk, and a leader and a snapshot share it.
Everything else reads outcomes through `Ledger.outcome` as before.

A heavy part that 0.2.0 undeployed had stayed frozen, and counted in full. `Strays` now retires a frozen part whose undeploy the catalog has finished, unless it was set aside after a restore.

**Tests.** `MemoryTest.theSmallOutcomesOfARetiredPart…`, which was expected to fail; `SpillTest.bundledOutcomes…`; `StraysTest.aPartThatAnUndeployLeft…`.

**Cost.** The log holds those outcomes once more, as a new effect of format 4. Each client and end still takes 0.5 KB, and so do a few outcomes of a client that has under eight, or whose values are large or shared.
