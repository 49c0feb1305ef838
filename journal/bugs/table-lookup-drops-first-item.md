# A reader's table lookup set a total's good first item aside

**Found by** an independent model tester of the core (`table_lookup_drops_first_item`).

**Cause.** CEL has one error for a field that the item lacks, and for an item that a table lacks.

**Fix.** In an expression that computes an index, that error shows nothing about the item's shape.

**Test.** `BlameTest.aFirstItemStaysIfTheNextMayMendIt`.
