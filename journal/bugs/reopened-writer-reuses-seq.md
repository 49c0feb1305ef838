# A writer opened at a `seq` that was already acknowledged

**Found by** an independent model tester of the clients (`faults/exactly_once/reopened_writer_reuses_seq.py`).

**How it showed.** A writer that keeps its outcomes was opened just after a failover. Its first put got the outcome of the last one before, and was lost.

**Cause.** A leader answers a step across a cut before its own log has the decision. Its successor told a session that did not resume the ledger's `next_seq` at once.

**Fix.** A new session is told once the rounds from earlier terms are resolved. One that reconnects, or asks before it has opened, has its own numbers and does not wait.

**Cost.** Such an opening waits while the port is in doubt after a failover, as a resume does. So does the reconnect of a 0.2.0 client.

**Test.** `PledgesTest.aSessionThatDoesNotResumeIsNotToldOfASeqThatWasAnswered`.

**A wrong step.** At first every such session waited, so one that asked at once heard answers before `opened`.
