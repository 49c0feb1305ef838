# A failover erased a take that a round had deferred

**Found by** an independent model tester who checked a record of clients' requests (`faults/delayed_or_refused/failover_erases_waiting_take.py`).

**How it showed.** A take waited for 0.12 s at a healthy leader, behind a `lossy`. The leader paused, and an item that was put 5 s later was lost.

**Cause.** A request that arrived while a round relied on its absence was not saved until that round ended, which could take 3 s.
That made "no step passes over a saved request" true by not saving it ([one-instant.md](../one-instant.md)).

**Fix.** Every request is saved by the next commit, and ports keep no timer for it. The same steps fire as before. So a step that is under way can
still miss such a take, which is now a saved one: see [lossy-misses-earlier-take.md](lossy-misses-earlier-take.md).

**Cost.** None. A need has a field less.

**Tests.** `OneInstantTest.soIsOneThatMeetsAStalledRound`, and the planted bug `save-after-round`. It replaces two tests that allowed a request to stay
unsaved until the round's end or its lease. The simulator used to ask the engine which requests it had put off. It now requires each in the first
commit, and works out from frames and logs which rounds were under way.
