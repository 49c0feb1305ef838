# A fetched snapshot dropped an item's second copy

**Found by** an independent model tester of storage.

**How it showed.** One copy caught up on a backlog after a cut, a second crashed and restarted, and the leader lost its disk. Of 80,000 acknowledged items, 52,182 came.

**Cause.** A fetched snapshot counted at once, and its chunks were fetched afterwards. So the first copy acknowledged records without the items before them.
The leader then moved on, and the second copy replaced its log, which was the only other place of those items.

**Fix.** [Chunks come before the snapshot](../chunks-before-snapshots.md). That page has the cost, and the options that were not built. No format changed.

**Wrong guess.** The first design took a third log to be worth more than the files, and did not notice that the second log could go.

**Tests.** `ChunksTest.aFetchedSnapshotReplacesTheLogOnlyWhenItsChunksAreSaved`, and `faults/saved/snapshot_drops_second_copy.py`.

## Again, with hollow copies

Before 0.6.0's release, the script's `--way before` left the shard without a leader, and `status` advised `recover`, which would have lost the items of seven chunks.

**Cause.** A [hollow copy](../hollow-copies.md) names its snapshot's last record as committed, so that a copy which has the items only in its log applies that. But it went on to take snapshots of its own.
The record that it then named lay beyond the other's log, and told it nothing.

**Fix.** A hollow copy takes no snapshot. Its log grows until it has the chunks. Saving the first snapshot's position would have allowed them, at the price of a further stored fact.

**Test.** `ChunksTest.aCopyThatReturnsAfterTheOtherHasFailedIsHollowAndOutlivesItsLeadersDisk`, with 60 large records.
