# A mend left letters with no way back

**What was wrong.** Once a change had found items held behind an edit, the next mend left every letter of that buffer where it was, even if those items had long gone. Nothing said so. The check of changes caused this; 0.4.0 retried them.

**Cause.** A letter names its buffer and deployment, but not whether its item was inherited. So all letters of that deployment are suspects.

**Fix.** A letter has its item's number in the buffer. A change records for each fifo and `delay` below which number items may be from before an edit. Release 0.4.0 refuses a cause with an unknown field, so the number is written from level 2 on.
A new subscriber makes no suspects. The difference names each buffer whose letters may stay, with the `--keep` that lets them go back.

**What is left.** Numbers tell only in a row of queues. In or behind a cell, a `jobs`, a `join` or a merge of buffers, all letters of that deployment remain suspects (`--way cell`). They can still be taken.

**How it was found.** By an independent model tester of the [check of changes](../edit-zone.md). `everyday_edit_strands_letters` and `PartwayItemsTest.onlyTheLettersOfItemsFromBeforeAnEditStayAfterAMend` show it.
