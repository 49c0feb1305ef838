# One frozen reader delayed another connector's reader

**Found by** an independent model tester of the limits (`faults/isolation/frozen_reader_delays_others.py`).

**How it showed.** A stopped process had 200 streams, each with a 2 MB item due. A reader elsewhere waited 18 s for 100 KB.

**Cause.** The frozen streams took all room for responses, and each one that was shed gave its place to the next of them.

**Fix.** In the [budget for answers](blocked-writers-starve-readers.md), a connector gets no more than it leaves, and a connection half as much.

**A wrong first plan** was to go on shedding whatever had stalled for 1 s. With smaller shares, that would have shed readers on a slow link
again and again, before any of them had its item. An `Outlet` now tells whether the connection still moves.

**Cost.** One connector's large responses wait sooner: from a twelfth of the heap's size, where it was a quarter.

**Test.** `AnswerBudgetTest`.
