# A change that one release began and another finished lost or doubled items

**Found by** an independent model tester of 0.5.0 (`upgrade_in_change_loses_items`, `old_backup_in_change_loses_items`).

**How it showed.** A queue got a second fifo, with a subscriber between the two, while 0.4.0 was upgraded or backed up. Afterwards it gave nothing, or each item twice, and `status --check` passed.

**Cause.** Each leader worked out anew where the items go, and the releases picked different fifos. One part kept what the first had given it, and the other was filled by the second.

**Fix.** [The heirs are decided once and logged](../logged-heirs.md). Without that record, the new parts are removed and filled afresh.

**Tests.** Those scripts, which need an earlier release, and `HeirsTest`.
