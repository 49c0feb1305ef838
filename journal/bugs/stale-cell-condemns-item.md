# A stale copy of a cell condemned a good item

**Found by** an independent model tester of steps across cuts (`faults/faithful/stale_cell_condemns_item.py`).

**How it showed.** A `variable` at one site fed a division at another. Its value went from 0 to 5, and that put was acknowledged. An item
put afterwards went to `dead-letter`, or was refused, for a division by zero.

**Cause.** A step that sets an item aside used only that item's end and the dead-letter buffer. Both were the coordinator's own, so it fired at
once, on a mirror that nobody checked.

**Fix.** Such a step names its *partners*: every other source, sink and cell of the flow in which the expression failed. They are checked
and held like uses, and left as they are. So the step becomes a round if a partner is elsewhere, and follows the undecided rounds whose values it read.

| Option | Verdict |
|---|---|
| Make the other ends reasons | A reason needs a certain end, which a split buffer never is and a busy port seldom. It also fails at any other client's arrival. |
| Reasons for the certain ends only | It was built in unreleased work, and left a put that had gone unchecked. |
| A need for one position of one lane, which is not used up | Chosen. |

**Cost.** Setting an item aside takes a round if a partner is on another shard. A need has a new field.

**Tests.** `StaleViewsTest.anOutdatedCellCondemnsNoItem` and `aPutThatHasGoneCondemnsNoItem`. `AgreementTest` had let an item be set aside whenever
it could reach a failing expression. It now asks the reference whether the rest of the step is ready, in every world that agrees on what the step relied on.
