# One dead letter kept a join's partners out at --max-bytes

**Found by** an independent model tester of [the rule for limits](../limits-stop-new-work.md), which caused it. Every open group left by `late`. No release had it.

**Cause.** The buffers before a long buffer of dead letters were closed, though the letters had not filled the connector. A letter of 2.4% of the limit was enough.

**Fix.** They close only once the letters have grown by an eighth of the limit since it was reached, or fill it alone. A fixed share of the limit would have left the bug for larger letters.

**Test.** `anEarlierDeadLetterKeepsNoPartnerOut` and `aWriterOfBadItemsIsHeldBack` in `TinyLimitsTest`, and `faults/progress/letter_shuts_out_partners.py`.
