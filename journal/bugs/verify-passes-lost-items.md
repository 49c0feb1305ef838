# `verify --drained` passed a history that lost 90 of 100 items

- **Found by** an independent model tester of the operator's tools, with `faults/operations/verify_passes_lost_items.py`.
- **How it showed.** With two equal values, or a transformer, items missing at the end gave exit code 0. So did an item put through a `lossy`
  into an empty buffer.
- **Cause.** Only the replay to the live check knew that the run was drained, and it is skipped when values do not tell items apart. The search
  was content once it had placed every step.
- **Fix.** The search of a drained history must also end at `Rest`: in a state from which no hidden moves bring a stored item to a port
  with readers. If there is none the verdict is `LOST`. It is undecided if that rests on a dead letter that may not have been one, or on a bound.
- **Cost.** A history with a real loss may take the search's whole budget, and is then undecided.
- **Tests.** `HistoryCheckerTest.aDrainedRunLeavesNothingThatAReaderCouldGet`; against false alarms, `RandomHistoriesTest`.
- **Failed attempt.** At first a last put with no known outcome was reported lost. The search made it without branching, as the only move
  of its region, which had been harmless while leftover items did not matter.
