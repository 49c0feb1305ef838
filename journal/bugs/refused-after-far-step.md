# A request was refused just after another shard had acknowledged its partner

**Found by** an independent model tester of the core, with `whole_buffer_refuses_after_far_step.py` and `work_refused_after_far_put.py`. There was no fault.

**Cause.** Only halves of split buffers were asked before a refusal. A whole or keyed buffer's offer could still be on its way, and so could the decision of the step that filled it.

**Fix.** [Every far buffer is asked](../unseen-is-not-absent.md), and each waits for the rounds that held its other end. So do the halves of a split one.

**Test.** `TrueRefusalsTest.aTakeIsNotRefusedOnceAFarPutIsAcknowledged`.
