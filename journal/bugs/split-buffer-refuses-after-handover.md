# A split buffer refused puts after a handover

**Found by** an independent model tester of recorded histories. 18 of 1,142 puts were refused beside a million free places.

**Cause.** A new leader has no places until it trusts its saved credit, and that counted as full.

**Fix.** Such an end is unknown, and its offers say so. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.aNewLeaderRefusesNoPutBeforeItHasHeardOfItsPlaces`.
