# A history has a client's puts out of order

- **Found by** the engine simulator, in 2 of 2,500 seeds with a history.
- **Cause.** Two shards decided the steps within one millisecond, and each counted its steps by itself. Clocks that differ would have widened that.
- **Fix.** Messages between parts carry the history's time, and a part's next step comes after all that it has heard of.
- **Test.** `HistoryTest.seedsThatOnceFailed`.

**Area:** operations
