# Results that pass a waiting error keep their room

**Found by** an independent model tester of the fix that [lets results go by](waiting-error-blocks-results.md). With 75 MiB free, 18 of 150 jobs left, and then none.

**Cause**, by reading. The results' queue is dropped only up to the first one that waits, so settled ones use up its share of the disk.

**Still open.** Two fixes were considered, and neither was built. Settling the error once it pins more than its own size would let renewals use up the disk's reserve. Moving it to the queue's end
needs a write at an end whose indexes rounds may hold.

**Test.** `passed_results_fill_disk`, expected to fail.
