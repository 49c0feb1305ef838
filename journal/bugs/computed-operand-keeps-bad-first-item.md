# A bad first item stays if its reader computes an operand

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of a6093cd1, which caused it (`computed_operand_keeps_bad_first_item`). With `value.n * 100 / value.all` and a first `all` of 2.5, good puts and takes were refused. Of 40 hard cases, 15 had got worse.

**Cause.** An item is set aside only if the operand at fault is shown to lie in it. `Diagnosis.copied` gives up if any operand is computed, and `Copies` at a constant branch, `orValue` and `flatten`.

**Left to try.** Follow those, and accept a copied operand whose partner's type cannot depend on the item. There has been no attempt. That fix stays, since without it good items left their totals.
