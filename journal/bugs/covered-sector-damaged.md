# One bad sector over a log's head cost all that followed the snapshot

**Found by** an independent model tester of replication (`faults/saved/covered_sector_damaged.py`).

**How it showed.** With the first 512 bytes of a segment zeroed, the shard waited, and `recover` dropped ten intact items.

**Cause.** The head's only spare was the first entry, in the same sector. Without the head's salt no entry can be verified.

**Fix.** The outline lists each segment's salt and first index, and a file without a head is searched for entries with those salts. Trusting any entry
that verifies with its own salt was rejected, since an item could contain one.

**Cost.** 16 bytes a segment.

**Tests.** `DamageTest.aSectorOverAHeadAndCoveredEntriesCostsNothing` and `aDamagedOrMissingOutlineCostsNothing`.
