# The search gave up on an enabled step

**Found by** an independent model tester, with `search_gives_up_on_enabled_step.py`. An order could go to a gang of 12 tasks with 11 workers, or to a waiting reader. It went nowhere, and `why` named only the twelfth worker.

**Cause.** All 200,000 dead ends were spent in the router's first branch. The port's other writers were then not tried either. `why` supposed the missing worker present, and forgot that it had given up.

**Fix.** After 1,000 dead ends, the search looks for a matching of its pending routers to the nodes that they could write (`Crowding`), which rules a gang out at once. After 200,000 it starts over 500 times, in shuffled orders.

Finding a step is NP-complete, so some searches still give up, and so do some for a rival. A put is then refused with the limit's name. Beside a buffer's item, each take gets a search of its own, which finds its step, shows that it has none, or has it refused likewise. The item stays.

**Format.** A far take is refused through a new field of `Loans`. Release 0.4.0 skips it, so a take there waits as before.

**Other budgets.** Where `Survey` or `Scope` runs out of its `WorkLimit`, the fragment borrows more ends, which leaves no step out. The costly seeds of `sim/seeds polled` check that. A step that is too large and has no put [still waits](../exceptions.md).

**Failed attempt.** The first shuffle drew from a router's outputs before they had been listed, so a router that the ordered search had not reached seemed blocked.

**Cost.** A request that merely waits for a partner is refused if its search cannot show that, as with twenty tasks behind two levels of routers.

**Tests.** `HopelessChoicesTest` and `SearchLimitTest`.
