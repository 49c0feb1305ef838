# Numbered takes released items that they had not written

- **Found by** an independent model tester of the clients: `faults/exactly_once/numbered_takes_are_released.py`. `take --seq 5 --count 2` erased items 1
  to 4, and could not be repeated.
- **Cause.** Only a single numbered take kept its outcomes.
- **Fix.** All numbered takes keep them. They are sent at once, so that a repeat asks for the same.
- **Cost.** `--seq` is refused with `--follow` or a count over 32,768.
- **Test.** `StoppedTakesTest.numberedTakesReleaseNothingAndCanBeRepeated`.
