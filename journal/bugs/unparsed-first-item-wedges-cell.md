# A first item that no reader could parse had good puts refused

**Found by** the model that made [the fix which caused it](early-take-drops-good-first-item.md). A `readwrite` held `"x"` before `int(value) * 2`, and every number was refused (`bad_item_wedges_cell --shape readwrite --parsed`).

**Cause.** Each failure was judged alone. A next text might mend what the reader cannot parse, and `"x" + 1` does not say which side is wrong.

**Fix.** They are judged together. The first item goes if a reader cannot parse it, and an item that would suit the readers cannot be added to it. It stays if it would have suited the sum's last success.

**Not chosen.** Counting every failure of a reader. Before `6 / int(value)`, a put of `"3"` would then cost a good `0`.

**What remains.** A `"-"` goes if a `1` is put in place of a `"1"`, since that looks the same. If no reader fails on the first item, nothing tells, and puts of another type are refused, [as beside a buffer](bad-item-costs-good-neighbour.md).

**Test.** `BlameTest.aFirstItemGoesIfItSuitsNeitherItsReadersNorAPutThatSuitsThem`, and `butItOutlastsOtherBadPuts`.
