# An edit of a pool's `fits` was refused in a loop

- **Found by** a model that tested 0.6.0, with `faults/operations/new_fits_is_refused_in_a_loop.py`.
- **How it showed.** In `examples/release` with one free truck, the change was refused, against the manual.
- **Cause.** The judge of edits saw `fits` as an edit both behind the pool and ahead of it.
- **Fix.** `fits` alters no item, so the judge sees all pickers as alike.
- **Cost.** None.
- **Test.** `StakesTest.aPoolInALoopMayGetAnotherFits`.
