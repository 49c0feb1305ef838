# Endless readers hid a take's refusal

**Found by** an independent model tester of the clients (`follow_hides_search_limit`). Past the limit of the search, `take --follow` exited with 0 and named no cause. Python's iterators took again in silence, and so did TypeScript's.

**Cause.** They were written when only a timeout or a cancel could refuse a take.

**Fix.** Any other refusal is reported: by the exit code 1, or by the error `TOO_MANY`, after which the reader stays open. An iterator drops a refusal only if an item has come since. Java's `subscribe` already gave it to the callback.

**Unchanged.** A worker takes again, since it has no caller to tell.

**Tests.** `RefusedFollowTest` and `test_a_subscriber_hears_why_its_take_was_refused`.
