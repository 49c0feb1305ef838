# Other checks still moved across a held item

**Found by** two independent model testers, of the core (`faults/faithful/moved_treatment_skips_holder.py`) and of the operator's tools (`faults/faithful/moved_guard_skips_buffer.py`), who attacked [the fix for guards](moved-guard-skips-cell.md).

**How it showed.** One change moved a check or a `* 10` across a buffer or cell with an item. It was accepted, and the reader got what neither connector gives.

**Cause.** Three gaps in what counted as the way into a holder.
- Guards were one sum for each region, whichever items they judged. In a loop, a guard before a cell counted as one behind it.
- Only expressions before a drain were guards. One whose result is dropped, or collides with the item, stops it just as well.
- A cell's own rules counted for neither side.

**Fix.** `SideChecks` labels each step of a route with the checks that branch off there, on the way in and on the way out. `CellRules` splits a channel's rules into what they do to an item as they store it and as they give it.
Cells that hold a state or a running total are left out, since nothing could empty them for the change.

An expression that leads only to another reader has [its own rule](moved-expression-skips-holder.md).

**Cost.** A change that edits both sides in these ways is refused until the item is taken.

**Tests.** Four in `InheritanceTest`, from `norDoesAnyOtherCheckFromBesideTheRoute` on.
