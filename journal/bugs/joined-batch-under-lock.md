# A Java handler that joins a batch while it holds a lock hangs

**Since then:** [Plain futures](../plain-futures.md) have replaced these rules, and the script passes.

This is about the ordered futures of 0.3.0, which [plain futures](../plain-futures.md) have replaced.

**Found by** an independent model tester of [the fix for joined batches](joined-batch-overlaps.md). Release 0.2.0 hangs too. The code between the two did not, and lost items instead.

**How it showed.** A handler held a lock and joined three later futures, whose handlers take that lock. It never ended.

**Cause.** The first joined future's handler waits for the lock, and the second future waits for that handler to end.

**Why it stays.** To let the second go is to have two handlers waiting for the lock, which they get in either order. That is the loss that the fix ended, and a hang is the lesser harm.

**Test.** `faults/clients/joined_batch_under_lock.py` was expected to fail.
