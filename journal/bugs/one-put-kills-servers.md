# One put to 700 branches killed the servers

**Found by** an independent model tester who worked across areas (`faults/isolation/one_put_kills_servers.py`).

**How it showed.** One 900 KB item went to 700 branches, each a buffer, a transformer and another buffer. With 512 MB heaps a majority
died, and again at each start.

**Causes.** There were two.

1. An empty buffer that another could feed was never held back, so that chains could not lock. Each branch made its own copy past the budget.
2. All 700 searches went aside at once, and each held the copy that it had made. The budget saw a copy only when its step fired.

**Fix.** Such buffers stay open for four more notches. Then `Passes` lets one step fire at a time, and only on a way to a reader that waits,
the nearest first. Each item arrives before the next sets out, so a few mebibytes empty every chain. A `Turnstile` lets eight regions of a part search
aside at once, and a region that waits keeps no earlier step.

The same branches cut between shards had two more such ways. A `RoundLoad` bounds the values in a part's undecided rounds, and offers of a shared item share
its bytes at the shard that gets them.

**Cost.** A part has 16 MiB in rounds at most. On a shard that is this full, a connector moves at most about 500 items a second from buffer to buffer. A ninth costly search of one
connector on one shard waits for one of the eight. A step that needs more copies at once than the shard can hold waits until there is room.

**Tests.** `MemoryTest`: the cases of `fanOfCopies`, and `manyCutRegions…`. `WireTest`. `FairTurnsTest`: `onlyAFewRegions…` and `anOutdatedStepKeeps…`. `CrashLoopTest` starts on folders that 0.2.0 left in the loop,
and takes their items. `faults/upgrades/crash_loop_of_old_release.py` made them.

**Wrong guesses.** With the first cause mended the simulator passed and the script still failed. Dropping outdated steps did not help either: it was
the fresh ones that piled up. Buffers for dead letters at first counted as ways to a reader, so every branch seemed wanted. A plain second ceiling was rejected on paper, since the middle stage of a longer chain would fill it and lock the last.
