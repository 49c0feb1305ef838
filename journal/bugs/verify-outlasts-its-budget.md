# The history checker outlasted its budget

**Found by** a model that ran new seeds: `sim/seeds mixed 3208376` seemed never to end. It took 133 s. Servers do not run this code, but `verify` does.

**Cause.** In each state the checker asks which cells may fail, which takes up to 100,000 evaluations. Those did not count as work.

**Fix.** They count. The seed takes 11 s, and is undecided as before.

**Test.** `HistoryCheckerTest.alsoIfEachOfThemHasManyWaysForACellToFail`.

**Area:** operations
