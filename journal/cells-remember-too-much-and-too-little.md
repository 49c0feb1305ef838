# A cell's past is remembered for too long, or not at all

**Found by** an independent model tester of changes, who tried to break [the fix for a series of changes](two-changes-skip-filter.md). Both are open, and no fix has been tried.

**Too long** (`faults/total_can_never_gain_reader.py`). After one edit of the filter before a `readwrite`, a change that only adds a reader is refused for ever. The cell is made from its earlier
contents, so its mark never lapses. 0.2.0 accepts that change.

**Not at all** (`faults/upgraded_cell_skips_transformer.py`). If 0.2.0 changed the way into a cell, a change after the upgrade can let its item skip a transformer. Only buffers are distrusted at an upgrade.

**What a fix needs.** A new reader with no expression on its way need not count. Once that holds, cells can be distrusted at an upgrade too.
