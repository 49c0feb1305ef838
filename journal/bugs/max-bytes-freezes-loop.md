# A loop froze at --max-bytes

**Found by** an independent model tester of changes. None of 43 acknowledged items left a retry loop.

**Cause.** The limit closed each long buffer to all steps, so the two in the loop waited for each other.

**Fix.** Buffers on the way of a backlog are closed together, and items move freely among them. See [the rule](../limits-stop-new-work.md).

**Test.** `TinyLimitsTest.writersAreHeldBackAndAllThatTheyPutDrains`, and `faults/progress/max_bytes_freezes_loop.py`.
