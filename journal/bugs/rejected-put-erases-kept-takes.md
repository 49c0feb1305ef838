# A rejected put erased kept takes

**Found by** an independent model tester of 0.4.0. A put that named an output got 400, but its `done` erased the name's kept takes there.

**Cause.** `Batch` applied `done` before the direction was checked.

**Fix.** A `done` that comes with operations counts only at a port of their direction (`Session.doneBefore`).

**Still open.** At the right port, the `done` of a request that is rejected as a conflict or for a limit is applied.

**Test.** The fault script `rejected_put_erases_kept_takes.py`.
