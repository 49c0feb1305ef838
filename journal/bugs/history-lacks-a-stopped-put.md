# A history lacks a put that a filter has stopped

- **Found by** the engine simulator, in 2 of 2,500 seeds with a history.
- **Cause.** A round takes stopped puts along with the next put of a fold. The coordinator recorded them only if its step used that put, and not if it was only a reason.
- **Fix.** All that a vote says were taken along are recorded with their step.
- **Test.** `HistoryTest.seedsThatOnceFailed`.

**Area:** operations
