# One client's early request stopped a broadcast for everybody

**Found by** an independent model tester of steps across cuts (`faults/progress/early_seq_stalls_lossy.py`).

**How it showed.** A reader behind a `lossy` had take 2 open and had closed take 1. No put completed until take 2 ended. A held high put stopped the low input likewise.

**Cause.** A port counted as unknown while any connected client had a gap, since the missing request was probably on its way.

**Fix.** The doubt ends after 2 s. At first the time ran for the whole port, which [lost items](old-gap-uses-up-wait.md).

**Failed attempt.** Removing the rule lost an item past a take that had only been overtaken by its successor, which `OutcomesTest` rightly refused.

**Test.** `DurableWaitingTest.oneInThoseOfAClientThatIsThereHoldsThemForTwoSeconds`.

**Since 0.6.0** no step waits for a gap at all: see [receipts](../stay-and-receipts.md).
