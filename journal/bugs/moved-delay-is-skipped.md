# Moved delay is skipped

**Found by.** An independent model tester of changes.

**How it showed.** Swapping a `fifo` and a `delay` reordered items, or skipped the delay.

**Cause.** A delay was no part of a buffer's way in or out.

**Fix.** Items that may be [partway through a change](../edit-zone.md) stop it.

**Cost.** Some harmless changes need `--keep`.

**Test.** The script `moved_delay_is_skipped`, and `PartwayItemsTest`.
