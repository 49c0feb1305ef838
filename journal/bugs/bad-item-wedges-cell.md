# A bad item stayed in a cell for good

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**What was wrong.** One bad item blocked a buffer of two cells, and the library's `readwrite`. The [fix that spares running totals](early-take-erases-running-total.md) caused it; no release had it.

**Cause.** A cell counted as the atom's own state unless an input filled it directly, and no rule added to it.

**Fix.** `ItemCells` follows items from cell to cell. `verify` does so by code of its own.

A total that starts with an item is that item until a step changes it, and goes if it alone is at fault. Each copy works that out from the log's steps.
Snapshots keep it in a field that 0.4.0 reads and ignores, so no format level is needed. Where it is not known, as in a snapshot that 0.4.0 wrote, the content counts as a total.

| Option | Verdict |
|---|---|
| A cell holds items if a rule fills it when empty | Built. It passed the script, but a read that divides by a total of 0 erased that total again. |
| The first item goes at any failure | An early read of `6 / total` or `list[2]` would take a good item out of the sum. So a reader condemns it [only for its type or fields](early-take-drops-good-first-item.md). |
| The first item goes after ten refused puts, as in a buffer | Ten texts would replace a good `1`, and then make a total of their own. |

`verify` follows by itself whether the content is still the first (`FirstItems`), and rejects a history in which a later total goes.

**How it was found.** By an independent model tester of that fix. `OwnStateTest.anItemIsNoOwnStateBehindAnotherCell`, `BlameTest.aBadFirstItemIsNoTotal` and `bad_item_wedges_cell` show it.
