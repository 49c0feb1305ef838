# Steps outstayed their time after a rest and a failover

**Found** by a model that tested 0.6.0. With `--history 64s`, 40 s with an empty history and then a failover or a move, steps stayed for 108 s.

**Cause.** The history's clock was logged only while there were steps, but ran on. A block was dated by it, and the next leader went on from the reading before the rest.

**Fix.** The clock stops while the history is empty.

**Test.** `HistoryTimesTest`, and `faults/operations/history_stays_too_long.py`.

**Cost.** None.
