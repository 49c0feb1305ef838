# `history --key` finds a neighbouring 64-bit id

- **Found by** a model that tested the commands. A search for 9007199254740993 also gave the steps of 9007199254740992.
- **Cause.** Keys were compared as doubles, which is how partitions hash them.
- **Fix.** The index still hashes the double, and a hit is compared by all its digits.
- **Test.** `HistoryTest.aKeyIsFoundByAllItsDigits`.

**Area:** operations
