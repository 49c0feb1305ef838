# Letter goes to other subscriber

**Found by.** An independent model tester of changes.

**How it showed.** `dead retry` gave a removed tenant's letter to another.

**Cause.** A buffer without an heir was taken to have kept its name.

**Fix.** Such a buffer is recorded as gone, and its letters stay.

**Cost.** More letters stay, among them all from before a change by 0.4.0.

**Test.** The script `letter_goes_to_other_subscriber`, and `PartwayItemsTest`.
