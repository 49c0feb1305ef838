# After a change, a history had an item's take before its put

**Found** by a model that tested 0.6.0. A change placed a queue on a server whose clock was behind, while the history's blocks went to another part.

**Cause.** Only the heir of the blocks learnt their last time. Likewise, a time that a part had heard from a neighbour was lost with its leader.

**Fix.** Every heir gets its predecessors' latest time. A time that was heard, and is ahead of the own clock, is saved with the items that came.

**Test.** `HistoryTimesTest`, and `faults/operations/change_puts_take_before_put.py`.

**Cost.** A few bytes in the records of a part whose clock is behind. No format has changed.
