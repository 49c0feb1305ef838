# The checker crashed on a deeply nested group

- **Found by** the simulator: `sim/seeds mixed` 2053316 and 2060264, in which a join's late groups return to its input.
- **How it showed.** The checker threw on an item that was nested over 1,000 deep. The engine had rightly made it a dead letter, since its key could not be read.
- **Cause.** The checker held all items to the limit of a put. A join or jobs wraps them, so one legal put is enough.
- **Fix.** It reads past that depth, and only an expression fails on such an item, as in a server.
- **Tests.** `HistoryCheckerTest.aGroupMayBeDeeperThanAnyPutButNoExpressionReadsIt`, and the seeds in `SimulationTest`.

**Area:** operations
