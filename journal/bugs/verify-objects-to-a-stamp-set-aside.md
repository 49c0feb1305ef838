# `verify` objected after a stamped item had been set aside

- **Found by** the engine simulator: `sim/seeds history 2798` at 7f8b2b59. The engine was right.
- **Cause.** The search makes up the time of a stamp that no take has shown, and dead letters are not among those takes. So the item that `dead add` had named matched none, and stayed in the way.
- **Fix.** A named item is compared without its times, as it was without its tickets.
- **Test.** `HistoryCheckerTest.soMayAStampedOne`. That seed passes with the fix.

**Area:** operations
