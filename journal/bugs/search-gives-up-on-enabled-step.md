# The search gave up on an enabled step

**Found by** an independent model tester, with `search_gives_up_on_enabled_step.py`. An order could go to a gang of 12 tasks with 11 workers, or to a waiting reader. It went nowhere, and `why` named only the twelfth worker.

**Cause.** All 200,000 dead ends were spent in the router's first branch. The port's other writers were then not tried either. `why` supposed the missing worker present, and forgot that it had given up.

**Fix.** After those dead ends the search starts over 500 times, in shuffled orders, with 100 each. It then goes on to the port's next writer. `why` names the limit.

**What remains.** Finding a step is NP-complete. One that lies behind about ten hopeless choices in a row is still missed (`--gangs 20`). A shuffled search does not prefer the oldest reader.

**Failed attempt.** The first shuffle drew from a router's outputs before they had been listed, so a router that the ordered search had not reached seemed blocked.

**Not chosen.** Refusing the put when the search gives up. A gang that merely waits for its last worker would be refused.

**Test.** `HopelessChoicesTest`.
