# A cancel waited for good, though its buffer had room

**Found by** the cluster simulator, seed 100055 at d0d370b7, as an order that had not left.

**How it showed.** After two cancels with large pieces, a third put at `cancel` timed out in a healthy cluster. `why` called the buffer full. A take at `cancelled` ended the wait. Nothing was lost.

**Cause.** A keyed buffer closes its inputs while an outlet is over its limit of memory. After its work it reviews its queues, inputs first, and ignores their calls for more work meanwhile.
If another buffer had just freed memory, the outlet came back within its limit in that review, after the inputs had been told that they had no room. The inputs of a plain `join` or `jobs` hang on their outlets in the same way.

**Fix.** A review that brings a queue back within its limit has the buffer run again.

**Test.** `CancelTest.cancelsGoOnThoughNobodyTakesTheirPieces`. The simulator's audit now demands that its cancels complete.

**Area:** progress
