# Join pairs one party with itself

**Found by.** An independent model tester of changes.

**How it showed.** After a join's inputs were reordered, two approvals by one party counted as both parties'.

**Cause.** Rows store input numbers, and any change of the way in was accepted.

**Fix.** Items that may be [partway through a change](../edit-zone.md) stop it.

**Cost.** Some harmless changes need `--keep`.

**Test.** The script `join_pairs_one_party_with_itself`, and `PartwayItemsTest`.
