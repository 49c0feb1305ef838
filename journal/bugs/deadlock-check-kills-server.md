# A deploy's check for deadlocks killed its server

- **Found by** an independent model tester of the limits, with `faults/isolation/deadlock_check_kills_server.py`.
- **How it showed.** Deploying a cascade of 20,000 routers ran a server out of memory. With 5,000, `check` took over 40 s.
- **Cause.** Each decision of a search keeps the earlier ones that it blames, which in a cascade is all of them. The budget was looked at
  only between searches, counted a backjump as one unit, and did not count expressions at all.
- **Fix.** A search keeps about two million blamed levels. After that a decision blames all earlier ones, which is sound and takes no
  memory; this protects a shard's searches too. The analysis now pays for its `Effort` as it goes, and a search ends when the budget does.
- **Cost.** The budget is spent somewhat sooner, so a connector at its edge may be `undecided`.
- **Tests.** `DeadlocksTest.aDeepSearchEndsWithTheBudget` and `costlyExpressionsCountTowardsTheBudget`.
