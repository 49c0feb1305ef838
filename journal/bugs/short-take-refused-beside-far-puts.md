# Short takes were refused while their items waited at another site

**Found by** an independent model tester of cut connectors. Up to 29 of 30 takes with a timeout of 0 were refused.

**Cause.** An end that offered any item counted as seen whole, though that item could not flow, or was about to be dropped.

**Fix.** An end is unknown while any of its lanes has more and offers nothing to keep. A verdict looks past withheld items. See [the rule](../unseen-is-not-absent.md).

**Test.** `TrueRefusalsTest.takesWaitForFarPutsThatOffersHadNoRoomFor`.
