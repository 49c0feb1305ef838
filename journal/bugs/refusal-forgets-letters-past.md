# A refused change let a letter be converted twice

**What was wrong.** An item passed a transformer, which a change removed, and became a letter. After a refused change, another put the transformer behind the buffer, and the retried 5 came as 50,000.

**Cause.** A refusal narrows the marks of earlier edits to the items that are still held. It forgot those that had become letters.

**Fix.** If there are letters, the refusal records the marks for them, as an accepted change does.

**How it was found.** By an independent model tester of the [check of changes](../edit-zone.md). `PartwayItemsTest.aRefusalKeepsWhatIsKnownOfTheLetters` and `refusal_forgets_letters_past` show it.
