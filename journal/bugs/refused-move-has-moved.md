# A move that had happened was answered 409

**Found by** an independent model tester of changes and moves (`faults/all_or_nothing/refused_move_has_moved.py`).

**How it showed.** The move's target led the catalog, and was killed. The next leader finished the move, and refused the repeat because the target was down.

**Cause.** A repeat's refusal was passed on as if there had been no earlier try.

**Fix.** The catalog [knows the call](late-undeploy-drops-items.md). If its subject has changed since the first try began, a refusal becomes 503.

**Cost.** None more.

**Test.** `ChangesTest.aRefusalAfterATryThatChangedTheSubjectIsUnknown`.
