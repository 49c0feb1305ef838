# The repeat that `take` printed made an item come twice

- **Found by** an independent model tester of the clients: `faults/exactly_once/repeated_take_comes_again.py`. The name's next `take` wrote the repeated
  item again.
- **Cause.** The printed command had `--seq`, which keeps the outcome.
- **Fix.** For a named take, the command has `--seq` only if the first had.
- **Cost.** None.
- **Test.** `StoppedTakesTest.theRepeatOfAnUnknownTakeGoesOnUnderItsName`.
