# Items were taken for running totals, and a channel's cells for one

**Found by** an independent model tester of changes, who attacked [the rule for totals](cells-remember-too-much-and-too-little.md) and [the one for a cell's own rules](moved-check-skips-holder.md).

**How it showed** (`faults/faithful/counted_items_pass_for_totals.py`, `faults/faithful/threshold_can_never_change.py`).
- A record waited behind a meter, or behind a `binop` with a credit. One change masked it at the front and added a port, which got the card number.
- A `* 10` moved across a cell that had a count or a second cell beside it, and the reader got 7 or 700 for 70.
- The threshold in `enough(a, $last)` could never be edited, since it counted for both sides of a cell that no rule empties.

**Cause.** A channel was one vertex. If one of its cells held a count, all behind it was a total. What its rules did was one sum for all its cells, without the order of arguments or the ports.

**Fix.** `Moves` lists a channel's assignments with the values that each reads, and `ValueFlow` puts them and the cells in the channel's place. Three things follow from that:
- `Totals` looks for loops of values. An item stays one until it gets to where a total rests.
- `CellRules` labels the way into each cell, and the way from it to each output. A condition that compares a register with what replaces it is part of the way in.
- Marks of earlier changes spread along values, so a count keeps no variable beside or behind it marked. Otherwise the first point would have caused refusals with no way on.

A refusal for both sides of a register now names its way on.

**Wrong guess.** The first version gave a cell that no output reads no way out at all. A check on its content could then move from the rule that releases it to the one that stores it.

**Cost.** The rule that computes a total now counts as its way in. So after an edit of a `readwrite`'s expression, an edit behind it needs a port with a new name, as after an edit before it.
Without that, a factor could move from that rule to the way out.

**What is left out.** Expressions are not looked into, beyond which arguments they name. So a register that is computed from itself is a total even if it is a list of items, which [its value shows](list-total-reaches-new-port.md).
A threshold that in truth judges only the held value, though it names the new one too, counts for the way in.

**Tests.** In `InheritanceTest`: `anItemThatPassesACountOrTakesACreditIsNoTotal`, `nothingMovesAcrossAnyCellOfAChannel`, `aThresholdAgainstTheLastItemMayBeEdited` and `aCountBesideAVariableDoesNotKeepItsPastAlive`.
