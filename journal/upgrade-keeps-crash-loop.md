# A shard that 0.2.0 overfilled still kills its servers

**Found by** an independent model tester of the operator's tools (`faults/upgrade_keeps_crash_loop.py`). It is open.

**How it shows.** Changes of placement on 0.2.0 gather more items on one shard than its heap holds. After the upgrade two of three servers die at each start. With larger heaps they start, and nothing is lost.

**Cause.** A copy keeps all its items in memory. [The change is refused now](small-changes-overfill-shard.md), but what is saved must be replayed.

**Why it stays.** Replay may refuse nothing, so the items would have to stay on disk. That is a new kind of storage, and no repair.
