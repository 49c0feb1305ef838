# New initial items before both inputs of a join mispaired held items

**Found by** an independent model tester of changes (`new_tokens_mispair_held_items`).

**How it showed.** Two orders waited in a `join`. A change added a `fifofull` before each input, and the second order got the price of the first.

**Cause.** Each `fifofull` joined a row of fifos, which started afresh since it was empty. A row's initial items were no part of [the edit](../edit-zone.md).

**Wrong guess.** That the `fifofull`s were new holders, which `Spread` had overlooked.

**Fix.** A row that puts can reach is part of the edit if it starts with more or fewer items, like a cell with other rules. Credits, which nobody reads, keep their own check.

**Tests.** That script, and `PartwayItemsTest.newInitialItemsAreAnEditOnTheWayToAJoin`.
