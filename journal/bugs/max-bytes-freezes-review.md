# A loop that combines items with puts froze at --max-bytes

**Found by** an independent model tester of [the rule for limits](../limits-stop-new-work.md), which caused it. None of 42 acknowledged items came. No release had it.

**Cause.** A closed buffer judged an item by the one end that would be blamed for it. A pair of a queued item and a put counted as new, and so did a constant token.

**Fix.** `ClosedSinks` asks about every end that the step uses up to make the item. Spare tokens at a gate would then let writers past the limit, so `Routes` now follows only the data through a rule.

**Test.** `anItemThatIsCombinedWithAPutMovesOn`, `anItemThatLeavesSendsItsTokenBack` and `spareTokensLetNoWriterPastTheLimit` in `TinyLimitsTest`, and `faults/progress/max_bytes_freezes_review.py`.
