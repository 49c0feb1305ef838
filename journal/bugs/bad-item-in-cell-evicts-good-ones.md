# A bad item stayed in a cell, and good ones became dead letters

**Found by** an independent model tester of the language (`faults/faithful/bad_item_in_cell_evicts_good_ones.py`).

**How it showed.** An expression read a rate from a `variable` and an order from a `syncfifo1`. One bad order stayed for ever, and each new rate
went to `dead-letter`.

**Cause.** Of two cells, the expression's first argument was always blamed.

**Fix.** A cell that the step would use up is blamed before one that it would keep, as an item in a buffer is. Between two of a kind, the one that
was last used longer ago is blamed, so a refilled cell cannot be blamed twice running. Age alone would have cost a good rate first.

**Tests.** `CellsTest.theCellThatAStepWouldEmptyIsSetAsideBeforeOneThatItOnlyReads` and `ofTwoCellsThatAStepWouldEmptyTheOlderIsSetAside`.
