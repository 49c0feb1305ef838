# A `lossy` lost a stored item whose step was too large

**Found by** an independent model tester of the core (`faults/faithful/large_step_costs_lossy_items.py --way stored`).

**How it showed.** A take waited behind a fifo, a `lossy` and 36 transformers, and a put of 1 MB was acknowledged. The take timed out, and then the `lossy` dropped the item.

**Cause.** A step that is too large and has no put [is passed over](large-step-leaves-takes-waiting.md). It held the loss back only while the take waited.

**Fix.** If such a step passes a stored item through a `lossy`, the item becomes a dead letter, with the size as its cause (`OversizeSteps.verdict`). Other such steps still wait, since their items are safe and the limit may grow.

**Its regression.** An independent model tester of this fix saw small items become dead letters for a large partner's size (`--way routed`). Now the item must be the step's only one.
It was also set aside though a router offered it a smaller step. Such a step is now the search's last choice (`LargeItemsTest.butNotIfARouterOffersItASmallerStep`).

**Test.** `LargeItemsTest.aStoredItemThatIsTooLargeToPassALossyBecomesADeadLetter`.
