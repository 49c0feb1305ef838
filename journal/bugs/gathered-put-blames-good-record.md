# A rejected value fails earlier puts

**Found by** an independent model tester of [the fix for gathered puts](gathered-puts-change-numbers.md), which caused it. Record 9 was too large. Records 5 to 8 failed too, and the error named seq 5. Nothing was lost.

**Cause.** The writer stopped at the next free number, and refused all puts that waited for the window. So did TypeScript's. Java's callers block, and were not affected.

**Fix.** The gap lies behind those puts, which go on. Only later calls fail. If the cluster rejects an earlier value, the gap moves there.

**Test.** `gathered_put_blames_good_record`, `test_asyncio.py` and `test_puts_that_wait_for_the_window_stop_only_at_the_first_bad_value`.
