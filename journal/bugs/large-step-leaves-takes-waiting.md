# The takes of a step that was too large waited in silence

**Found by** a model that checked the limits against the rule that an enabled step fires or is refused. [An earlier fix](large-step-waits-unexplained.md) had told only `why`.

**How it showed.** A stored item of 1 MB went to 50 transformers on 512 MB heaps. Their takes waited for good.

**Cause.** Only a put could be refused for a step's size.

**Fix.** A search that ends with no step refuses the takes of each step that it has passed over and that is still enabled. They go the way of takes whose search ran past its limit, which now carries a cause.
The item stays. Beside a `lossy` one take is refused at a time, since the step may fit without it. `why` names the size even when the takes are gone.

**Cost.** While such an item waits at a merger, a take can be refused that a later item of another input would have served.

**Still open.** A step between buffers has no request to refuse. Making its item a dead letter would condemn good items on small heaps, and a barrier has no one item to blame.

**Tests.** `MemoryTest.theTakesOfAStepThatIsTooLargeAreRefusedAndItsItemStays`, and `large_step_waits_unexplained --fan 50`.
