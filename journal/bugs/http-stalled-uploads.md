# Stalled uploads made a server refuse other puts

**Found by** an independent model tester (`faults/isolation/http_stalled_uploads.py`).

**How it showed.** Sixty clients vanished in the middle of 2 MB uploads. Every put over 4 KiB then got 429 for five minutes.

**Cause.** A body kept its part of the budget until it was answered or its connection closed. So did one that was pipelined behind a waiting request.

**Fix.** When the budget is full, bodies that have not been acted on and have not grown by 64 KiB for a second get 429, the longest-stalled first.

**Cost.** An upload that is slower than that may be refused while the budget is full.

**Test.** `BodyBudgetTest.onlyBodiesThatHaveStalled…`.
