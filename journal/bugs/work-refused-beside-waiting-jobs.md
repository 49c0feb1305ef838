# `work` refused takes beside free jobs

**Found by** an independent model tester of recorded histories. 156 of 20,000 takes with a timeout of 0 were refused, on a busy machine.

**Cause.** A search that had emptied the outlet counted as having found no step. The outlet was then refilled, the turn ran out, and the refusal went by that search.

**Fix.** A search that ends while a buffer is unsettled gives no verdict. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.workIsNotRefusedWhileItsOutletIsRefilled`.
