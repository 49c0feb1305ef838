# `BalancingTest` failed when the catalog changed its leader

**What was wrong.** A collection of 398 ms cost the catalog's leader its lead, and the test then found `top`'s list of moves empty.

**Cause.** The test was wrong: it read that list once, at the end, and a new leader starts the list afresh.

**Fix.** It gathers the list at every poll. It also looks for the pinned connector in all servers' logs, which have the moves of every leader.

**How it was found.** In a whole run of the tests, before the release of 0.4.0.

**Area:** operations
