# `verify` objects to a retry that was set aside and given again

- **Found by** the engine simulator, in 1 of 3,000 seeds with a history.
- **Cause.** Where takes confirm, a retry that an operator sets aside does not count, and comes again with a new ticket. The search knew only the second ticket, and gave it to the first offer.
- **Fix.** If such a search fails, its verdict is "undecided".
- **Test.** `HistoryTest.seedsThatOnceFailed`.

**Area:** operations
