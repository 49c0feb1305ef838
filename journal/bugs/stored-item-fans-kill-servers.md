# One put to 720 transformers killed the servers

**Found by** an independent model tester of the clients and connectors (`faults/isolation/stored_item_fans_kill_servers.py`, `faults/isolation/transformed_copies_kill_servers.py`).

**How it showed.** One acknowledged 1 MB item went to 12 buffers, each before 60 transformers. Servers of 512 MB died, and again at each start.

**Causes.** There were three, and the script failed until the last was mended.

1. A step could add 64 MiB to a shard whose whole share was 21 or 42 MiB.
2. Eight searches took turns, each keeping its results. Only each single evaluation needed a room.
3. A follower's warm-up ran a turn with no clock and no budget, and so made every step that was enabled.

**Fix.** A step's expressions may add half of its shard's share. A search with over 2 MiB of results needs a shelf, of which a server has one for each GB. A warm-up drops what is too long for a turn.

**Cost.** With small heaps, a step of under 64 MiB can be too large. Its put is refused, with the limit, and [a stored item waits](large-step-waits-unexplained.md). That fix also raised the limit.

**Bugs of the first version**, found by another independent model tester. It counted items that were only passed on, and so stranded twelve 2 MB items at a barrier
(`faults/progress/barrier_strands_items.py`). And a search kept the room itself, so another connector's put waited 15 s (`faults/isolation/long_search_keeps_room.py`).

**Set aside.** Lowering the limit on a step's results too. That fails the expression, and would send good items to `dead-letter` on small heaps.

**Tests.** `MemoryTest.aStepThatDoesNotFitItsShardRefusesAPutAndLeavesAStoredItemWaiting` and `EvaluationLimitsTest.aSearchWithLargeResultsKeepsAShelfButNoRoom`. Only the script shows the third cause.
