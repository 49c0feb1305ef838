# Retrying mixed letters stopped their connector for seconds

**What was wrong.** 2,000 letters that came from a `jobs`' two outputs in turn paused the connector for 5 to 12 s.

**Cause.** `Inheritance` began a new consignment whenever the entrance changed, and each consignment reads a page of letters.

**Fix.** The letters are first sorted by entrance, in a stable sort, since order matters only within one. One run on busy cores then paused for 1 s.

**How it was found.** By an independent model tester of keyed buffers. `PartwayItemsTest.lettersOfTwoOutputsGoBackInAConsignmentForEach` and `mixed_letters_stall_connector` show it.
