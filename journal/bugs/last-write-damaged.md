# A lone server dropped a damaged last write, and was healthy

**Found by** an independent model tester of the whole product (`faults/no_silent_loss/last_write_damaged.py`).

**How it showed.** A bit flipped in the last acknowledged item after a clean stop. The server served 19 of 20 items.

**Cause.** Only a later batch proved that an entry had been fsynced, so damage to the last one looked like a write that a crash had cut short.

**Fix.** `Outline`, a small file beside the log, says how far the log is saved. It is written after each batch's fsync, and is itself fsynced at a
start, a stop, a new segment and before any cut. A log that ends before it is damaged. A mark inside the segment was rejected: it goes with the file,
and with the sector that holds the last item.

**Cost.** One write for each batch, and on a lone copy a second fsync. The first version had none, and so could lag by 30 s after a power cut. Folders of 0.2.0
get the file at their first start. A folder that is copied file by file while its server runs can now count as damaged.

**Tests.** `DamageTest.aFlippedBitInTheLastWrite…` (two), `BadDiskTest.theOnlyCopyNoticesDamageToItsLastWriteAfterAPowerCut`. `LogTest`'s torn tails now put back the outline from before the write, as a crash leaves it.
