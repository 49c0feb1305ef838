# A token that is a moment late ends a partitioned writer

A model that tested the work on 0.7.0 found it, with `late_token_ends_unopened_partition`. A Java writer's puts to 11 of 16 keys failed, and went on failing with the good token.

**Cause.** A session waits 5 s for a good token only once it has opened. A partition's session may open hours after its writer: at its first put, or after an outage.

**Fix.** A partition's session always waits, since the writer's or reader's own opening has shown a good token.

**Test.** `test_a_partition_that_opens_late_waits_for_a_late_token`.

**Cost.** None.
