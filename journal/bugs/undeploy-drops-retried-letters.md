# Undeploy drops retried letters

**Found by.** An independent model tester of changes.

**How it showed.** A plain `undeploy` or a change dropped letters that had been retried into a buffer without a put port.

**Cause.** That buffer still counted as holding only tokens.

**Fix.** A buffer to which letters go back counts as holding items.

**Cost.** None known.

**Test.** The script `undeploy_drops_retried_letters`, and `PartwayItemsTest`.
