# Moved threshold loses items

**Found by.** A model that studied the roots of the known bugs.

**How it showed.** Moving the threshold in the filters behind two sibling queues lost or doubled orders.

**Cause.** Each queue was judged alone, though a copy of its item had passed the other filter.

**Fix.** Items that may be [partway through a change](../edit-zone.md) stop it.

**Cost.** Some harmless changes need `--keep`.

**Test.** The script `moved_threshold_loses_items`, and `PartwayItemsTest`.
