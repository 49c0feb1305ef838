# A `variable` before a `lossy` stepped for ever

**Found by** independent model testers of the language and of steps across cuts (`faults/isolation/idle_lossy_steps_for_ever.py`).

**How it showed.** After one put, `variable(in, v) lossy(v, out)` ran and logged thousands of steps a second with no request.

**Cause.** The compiler folds a `lossy` into its sink, which then always accepts, and any use of a sink made a step worth running.

**Fix.** A lossy sink without room does not count. It wakes the step's origin when it gets some, and across a cut its offer says whether it has any.
Leaving such a `lossy` unfolded would not have mended connectors that are deployed already.

**Cost.** Across a cut, a cell is read through a `lossy` once a round. An offer has a new field.

**Test.** `CellsTest.aVariableBeforeALossyStepsOnlyForAReader`.
