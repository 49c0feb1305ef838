# Change strands items at keyed join

**Found by.** An independent model tester of changes.

**How it showed.** Held items came to lie before a new `join` without partners, and never arrived.

**Cause.** The objection about joins did not know the keyed one.

**Fix.** Items that may be [partway through a change](../edit-zone.md) stop it.

**Cost.** Some harmless changes need `--keep`.

**Test.** The script `change_strands_items_at_keyed_join`, and `PartwayItemsTest`.
