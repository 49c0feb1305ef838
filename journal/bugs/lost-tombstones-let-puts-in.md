# A held put fired after `forget`, in three more ways

**Found by** a model developer, by reading [the last fix](held-put-outlives-tombstone.md). The second and third came up while the first was being fixed.
An independent model tester of the clients showed the first on real servers (`faults/upgrades/old_erasure_dates_tombstones.py`).

**How it showed.** In unit tests. A put was held, its name was erased, and 1,024 later tombstones pushed that one out. The put was then let in.

| When | Cause | Test in `GenerationsTest` |
|---|---|---|
| A name that had been erased earlier came and went, and the leader changed. | The lost tombstones were dated by the first erasure among the rest. But an old erasure is buried again whenever its name goes idle. | `andWhenAnOlderErasureHasBeenBuriedAgain` |
| The put's name had started anew. | It then had a ledger in the first generation, as if it had never been erased. | `andWhenTheNameHasStartedAnew` |
| The put was held between its server and the leader. | It showed the first generation, and the leader went by an age that left out the way. | `andWhenItWasHeldOnItsWayToTheLeader` |

**Cause.** Lost tombstones had rules of their own, beside those for generations.

**Fix.** Those rules are gone. A port buries *watermarks*, which are generations of nobody, and always has one in the newer half of its tombstones. Once it may
have lost any, a name that it does not know is in its oldest watermark, and the ordinary rules apply. To a stream, all watermarks count as the first generation.

**Cost.** Up to 8 of a port's 1,024 tombstones. At a port that has lost some, a new name's first HTTP request waits for one more commit, and must be newer
than the last 512 tombstones at worst, where it was 1,024.

**Tests that changed.** Four in `GenerationsTest` had a fresh request open at once in the first generation, which is the third bug. They now send it again as
its server does, or show the watermark.

**Set aside.** Marking the erasures that are buried again, which cures only the first. Keeping a tombstone of a name that is in a watermark, since every passing name
would then push out one that matters.
