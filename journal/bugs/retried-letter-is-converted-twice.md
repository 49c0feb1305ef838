# Retried letter is converted twice

**Found by.** A model that studied the roots of the known bugs.

**How it showed.** A transformer moved across an empty buffer, whose retried letter then passed it twice.

**Cause.** Letters did not count as content.

**Fix.** A letter goes back only where [an item would have been carried](../edit-zone.md).

**Cost.** More letters stay, among them all from before a change by 0.4.0.

**Test.** The script `retried_letter_is_converted_twice`, and `PartwayItemsTest`.
