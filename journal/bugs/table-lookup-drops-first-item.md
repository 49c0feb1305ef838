# A reader's table lookup set a total's good first item aside

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of the core (`table_lookup_drops_first_item`).

**Cause.** CEL has one error for a field that the item lacks, and for an item that a table lacks.

**First fix, replaced.** In an expression that computes an index, that error condemned nothing. An independent model tester of the clients showed that this erred both ways.
A good item still went if the table's row or a default lacked a field (`--way row`, `--way default`). And an item that did lack a field stayed (`lookup_keeps_bad_first_item`).

**Fix.** The item goes only if the operand at fault is the item, or lies in it. `Diagnosis` finds the operand, and `Copies` follows it back through selections, macros and earlier transformers.
A key that a table lacks is at fault only if the table has no key of its type.

**What remains.** A computed operand shows nothing, even if only a bad item could have given it. That item [stays](unparsed-first-item-wedges-cell.md).

**Test.** `BlameTest.aFirstItemStaysIfTheNextMayMendIt` and `aFirstItemOfTheWrongShapeGoes`.
