# A first item that no reader could parse has good puts refused

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** the model that made [the fix which caused it](early-take-drops-good-first-item.md). A `readwrite` held `"x"` before `int(value) * 2`, and every number was refused (`bad_item_wedges_cell --shape readwrite --parsed`).

**Cause.** Each failure was judged alone. A next text might mend what the reader cannot parse, and `"x" + 1` does not say which side is wrong.

**Attempt, undone.** They are judged together. The first item goes if a reader cannot parse it, and an item that would suit the readers cannot be added to it. It stays if it would have suited the sum's last success.

**Not chosen.** Counting every failure of a reader. Before `6 / int(value)`, a put of `"3"` would then cost a good `0`.

**How it failed.** One bad put [could cost a good first item](other-field-drops-first-item.md), which is worse than a refusal.

**Test.** That case was expected to fail, and so is `--lenient`, where no reader fails at all.
