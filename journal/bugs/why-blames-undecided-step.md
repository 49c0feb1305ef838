# `why` blamed an undecided step that did not exist

**Found by** an independent model tester of the last fixes. No release has it.

**How it showed.** In [the last 2 s of a change](change-forgets-arriving-take.md), `why` said that a port "is held by a step that has not been decided".

**Cause.** The port was blocked while it collected requests, and `why` took every blocked end to be in doubt.

**Fix.** It says that the port only collects requests. The cause has the kind `structure`, which older commands know. An offer carries the fact, since `why` asks the region's highest fragment.

**Test.** `DurableWaitingTest.whyNamesThatTimeAndNoUndecidedStep`, on one shard and across a cut.

**Area:** operations
