# A new writer before a fork and its join was refused

**Found by** an independent model tester of [the second fix](wider-fork-skews-join.md), which had caused it (`new_writer_is_refused`).

**Fix.** Only the old connector's writers count, since no held item came from another (`PartwayItemsTest`).

**In a loop of credits** (`--way credits`) the new writer counted as behind the items as well as ahead. What lies behind is now found without the new writers: it is as if they had put nothing so far.

**A writer that goes** (`--way leave`) counted as two edits, one before each queue, as did an expression just before the fork. `Spread` now places such an edit at the fork. And `Reunions` ignores a lost writer that fed all meetings just as one that stays.

**Test.** `PartwayItemsTest.whatFeedsAForkMayChange`.

**Open.** A writer that goes in a loop of credits is refused by [the general rule](../edit-zone.md#cost) (`--way window`).
