# A reader behind a long branch kept its former age

**Found by** an independent model tester of the core (`faults/progress/long_branch_lends_its_age.py`).

**How it showed.** A reader 70 transformers behind a router was served twice in a row, past an older one.

**Cause.** `Outlets` lets an output's age be too old, and checks it as it is read. It checked only the first. If that output could not take the item, the others were tried by their unchecked ages.

**Fix.** The others are checked when they are listed.

**Test.** `AutomatonTest.anOutputThatIsTriedSecondCountsWithItsPresentAge`.
