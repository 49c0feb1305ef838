# A new writer before a fork and its join was refused

**Found by** an independent model tester of [the second fix](wider-fork-skews-join.md), which had caused it (`new_writer_is_refused`).

**Fix.** Only the old connector's writers count, since no held item came from another (`PartwayItemsTest`).

**Open.** A writer that goes there, and a new one in a loop of credits, are refused by [the general rule](../edit-zone.md#cost).
