# One bad put made a good first item a dead letter

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of recent fixes.

**How it showed.** A `readwrite` summed amounts and kept the latest price, which its reader parsed. The first record had no price yet. A put whose amount was a text took its place, and good puts were then refused.

**Cause.** A [new rule](unparsed-first-item-wedges-cell.md) set a first item aside if a reader could not parse it, and a put that suited the readers could not be added. The two failures could concern different fields.

**Fix.** The rule is undone, and its bug was open again. Matching the fields was rejected on paper: a good `"-"` before a bad `1` still looks like a bad `"x"` before a good `1`.

**Test.** `BlameTest.aFirstItemOutlastsBadPuts`, and `other_field_drops_first_item`.
