# The advised take ignores refusals

- **Found by** an independent model tester of the clients. A run wrote items 1 to 4 of 7, and the command that it printed gave 2 to 4.
- **Cause.** The command's `--seq` and `--count` were reckoned in items, but a refusal has a number too.
- **Fix.** They span the numbers of the takes that are left: unwritten or unknown.
- **Tests.** `advised_take_ignores_refusals`, and `StoppedTakesTest`.
