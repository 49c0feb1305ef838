# A new port got items that a removed one had had

**What was wrong.** A change removed the queue of large orders, and gave those in the other queue to a new port. Five orders came twice.

**Cause.** A branch to a new port never counted as ahead, whatever lay behind.

**Fix.** It is let through only if all that lies behind, in this change or an earlier one, is new readers too.
One assertion of `InheritanceTest.aReaderThatLeavesDoesNotComeBackBehindItemsThatItHasHad` demanded this very delivery under another port's name, and now demands the refusal.

**How it was found.** By an independent model tester of the [check of changes](../edit-zone.md). `PartwayItemsTest.twoChangesCannotDoWhatOneMayNot` and `new_reader_doubles_delivered_items` show it.
