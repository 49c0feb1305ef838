# A deeply nested item stopped its shard for good

- **Found by** an independent model tester of the limits, with `faults/isolation/deep_item_stops_shard.py`.
- **How it showed.** One item, nested 800 deep, reached a transformer. Each leader of the shard threw and gave up the lead, also after a restart.
- **Cause.** CEL converts a value by recursion, with over a kilobyte of stack a level in code from the quick compiler. The StackOverflowError
  counted as a broken engine, and the item was saved, so each successor met it.
- **Fix.** Parsing measures an item's depth. An evaluation whose items or expression are nested over 64 deep runs, with the writing of its
  result, on a thread with a stack of 64 MB (`LargeStack`). An overflow that happens even so fails only the expression. Parsing and the
  comparison of items in rules no longer recurse; the latter had the same fault.
- **Cost.** Two switches of thread for each such evaluation.
- **Test.** `EvaluationLimitsTest`, on a small stack. `ArchitectureTest` allows no thread in the automaton, so that seeds replay. It exempts this one class, whose caller waits.
- **Wrong guess.** Our own parser, at one frame a level, seemed safe. It overflowed the test's stack of 400 KB. Catching the overflow and
  trying again was not chosen, since an overflow inside a class's initialiser breaks that class for good.
