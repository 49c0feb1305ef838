# `verify` blamed true histories, and passed a changed decimal

**Found by** an independent model tester of the clients (`faults/operations/verify_blames_true_history.py`, and a planted history for the decimal).

| How it showed | Cause | Fix |
|---|---|---|
| Exit 1 when an item went to `dead-letter` past 10,000 iterations | The checker allowed a million, and knew no other limit on expressions. | It has the servers' limits on iterations, and on a result's size and depth. For cost, see below. |
| Exit 1 for `1.2345678E7` before a transformer | A line was read into a tree and written again, which made that an int. | A value's numbers are copied as text. |
| Exit 2 for a value of 1,000 levels | Its line has 1,001. | The reader allows one more. |
| Exit 0 for a decimal that arrived changed after its 17th digit | Values were hashed through doubles. | They are hashed by their exact digits. Guards still compare as a server's do, in doubles, and now also for integers beyond 64 bits. |

**Cost of an evaluation.** The checker shares no code with the servers, and a copy of their tariff would have to follow each change of it. `Cost` brackets it instead.
If the upper bound passes the limit, the item may arrive or be set aside. If the lower bound does, the evaluation ends, so that it cannot fill the checker's heap.

**Cost.** The loss of an item between the bounds is not noticed. Expressions with loops or searches are evaluated twice, and metered.

**Tests.** `HistoryCheckerTest`: `onlyAnItemPastALimitOfExpressionsMayBeSetAside`, `valuesAreReadAsTheyWereWritten` and `everyDigitOfANumberCounts`. All three failed before the fix.
