# A bad item blocked a full connector

**Found by** an independent model tester of storage. At `--max-bytes`, 1,178 of 5,700 good items came, and then none.

**Cause.** The limit closed the buffer of dead letters, so the bad item at the queue's head could not leave.

**Fix.** A letter gets in at the limit. While letters are many, the buffers that they come from take no new items. See [the rule](../limits-stop-new-work.md).

**Test.** `TinyLimitsTest.unreadDeadLettersStopNoReader`, and `faults/progress/dead_letters_block_full_connector.py`.
