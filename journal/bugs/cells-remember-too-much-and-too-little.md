# A cell's past was remembered for too long, or not at all

**Found by** an independent model tester of changes, who tried to break [the fix for a series of changes](two-changes-skip-filter.md).

## Too long

**How it showed** (`faults/faithful/total_can_never_gain_reader.py`). After one edit of the filter before a `readwrite`, a change that only added a reader was refused for ever.

**Cause.** The cell is made from its earlier contents, so its mark rightly never lapses. But the rule for a marked holder was made for items, which can be taken first.

**Fix.** `Totals` finds the holders that have only what the connector computes from its own earlier values: such cells, loops like them, and what lies behind them alone. A total
is no item of anybody's, and no single connector has made it. So take ports may come and go, as long as each that stays gets it through the same expressions. That is also the way
to edit what is behind a marked total: give the new way a new port. A port that has left cannot come back by another way, or three changes would do what one may not.

**Set aside.** Ignoring every added reader, or each with no expression on its way. It could get an old item that the new filter rejects, or that has yet to pass a transformer.

## Not at all

**How it showed** (`faults/upgrades/upgraded_cell_skips_transformer.py`). 0.2.0 changed the way into a cell, and a change after the upgrade let its item skip a transformer.

**Cause.** 0.2.0 left no marks, and only buffers that still held inherited items were distrusted. Items that had moved on to a second buffer had the same fault.

**Fix.** In a layout with no lineage, every cell that can hold items is marked, and so is all that lies behind any holder. By itself that would refuse an edit behind a `variable`
for ever, since nothing records which content is the old one. So a refusal now saves what the frozen connector holds (`Pasts.present`), and it is enough that those contents leave.
That also frees a `variable` or a busy buffer behind a marked buffer, which used to wait for a change that found it empty.

**Cost.** After an upgrade, the first edit behind a full cell, or behind a second buffer with items, is refused even if 0.2.0 never changed the connector. Nothing stored can tell.
Cells of one channel that only copy each other keep their marks for good.

## Tests

`InheritanceTest.aRunningTotalGainsAndLosesPortsButNoPortGetsItInAnotherWay`, `anOldItemBesideATotalDoesNotReachANewPort` and `norIfItsItemsLieInACellOrHaveMovedOn`;
`ChangeUnderFaultsTest.afterARefusalItIsEnoughThatThePresentContentsLeave`.
