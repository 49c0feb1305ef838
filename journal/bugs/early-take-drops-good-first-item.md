# An early take set a total's good first item aside

**Since 0.6.0** nothing is guessed: the items stay, the blockage is reported, and `dead add` ends it ([why](../blaming-the-item-at-fault.md)). What follows is of the earlier releases.

**Found by** an independent model tester of [the fix for bad first items](bad-item-wedges-cell.md). A reader of `value.slice(0, 2)` came between `[1]` and `[2]`, and `[1]` became a dead letter.

**Cause.** The item stayed only after three listed errors. A slice past the end, or a result of infinity, was none of them.

**Fix.** The list names the errors that condemn: a wrong type, a missing field, and bytes that are no JSON. After any other, the reader waits.

**What remains.** `int(value)` fails alike on `"x"` and on `"-"`, which a `"1"` would mend. So `"x"` [stays, and has numbers refused](unparsed-first-item-wedges-cell.md).
And a missing field condemns even if the component's sum would have supplied it.

**Test.** `BlameTest.aFirstItemStaysIfTheNextMayMendIt`, `aFirstItemOfTheWrongShapeGoes`, and `early_take_drops_good_first_item`.
