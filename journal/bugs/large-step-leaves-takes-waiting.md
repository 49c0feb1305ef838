# The takes of a step that was too large waited in silence

**Found by** a model that checked the limits against the rule that an enabled step fires or is refused. [An earlier fix](large-step-waits-unexplained.md) had told only `why`.

**How it showed.** A stored item of 1 MB went to 50 transformers on 512 MB heaps. Their takes waited for good.

**Cause.** Only a put could be refused for a step's size.

**Tried and undone.** A search that ended with no step refused the takes of each step that it had passed over. An independent model tester found two worse bugs in that.
A `lossy` that fed the same port lost all its items, since no take could wait there (`large_step_costs_lossy_items`). And a library's reader replaced each refused take at once, over 100,000 times a second (`refused_takes_spin_readers`).

**Fix.** The takes still wait, but `status --check` fails, and `dead add` sets the item aside.

**Test.** `MemoryTest.theWaitForAStepThatIsTooLargeIsReportedAndHasAWayOut`.
