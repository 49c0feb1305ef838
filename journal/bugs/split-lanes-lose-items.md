# Split lanes lose items

**Found by.** An independent model tester of changes.

**How it showed.** Giving one lane its own queue lost half the items, and the reverse doubled them.

**Cause.** Only sets of ports were compared, and both lanes led to one port.

**Fix.** Items that may be [partway through a change](../edit-zone.md) stop it.

**Cost.** Some harmless changes need `--keep`.

**Test.** The script `split_lanes_lose_items`, and `PartwayItemsTest`.
