# A `take` threw where a subscriber's filter had failed

**Found by** an independent model tester.

**How it showed.** At a `log` in partitions, Python's and TypeScript's `take` raised `BAD_REQUEST`. The manual promises a refusal, as it was without partitions.

**Cause.** The refusal of a take that no caller had started was kept as the error that a loop raises. In partitions, no caller starts a take.

**Fix.** It is kept as a refusal, and the loop makes the error.

**Test.** `faults/clients/failed_filter_throws_in_partitions.py`.
