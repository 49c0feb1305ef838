# A healthy server is called slow (fixed in part)

**Found by** a run of `even_overload_demotes_nobody --seconds 1800`, which [demoted one server](../slow-servers.md#runs-with-these-rules).

**How it showed.** A scratch build logged every review of 150 s with ten busy processes. One server had nine spells of suspicion, and the others none. The longest reached 1.84 s of the 2 s that demote.
That server led the catalog and was deploying. It used 0.38 of a core, and its peers 0.28.

**Cause.** A server is excused for its own work only above half a core, and in overload none gets that much. The first guess, that one long pause counts twice, did not show in the trace.

**Fix.** Where its own loop and its peers are all 20 ms late, a quarter more work than theirs is excuse enough. That covers its links too, which the trace blamed in turns with its processor.
Dropping the half core everywhere was rejected on paper: a throttled leader beside idle followers would keep its leads.

**Test.** `JudgeTest.inOverloadTheBusiestIsExcusedThoughItGetsLittle`, with the trace's figures. The run of 30 minutes has not been repeated, and it did not record processor times.

## What remains

`JudgeTest.noHealthyServerIsCalledSlow` is expected to fail for both of these.

- A server that the scheduler passes over for 2 s has the figures of one that is starved.
- A leader that fills its links has the figures of one with a thin link. Only a successor can show whether its own are wider.

Each costs a handover, and relapses double the time until the next.
