# A large put got no patience

**Found by** an independent model tester. A put of 900 KB that needed two partners was refused after 20 s, in which 170 rivals passed it.

**Cause.** Asking which partners a request lacks has a limit of work, which a filter's reading of the item used up. So no wait began.

**Fix.** The question is then asked about any item, which reads none. The steps that it finds get a wait in turn, so the item's own has one too. A higher limit would only have moved the threshold, and made turns longer.

**Test.** `StarvationTest.aPutThatNeedsTwoPartnersIsServedWhateverItsSize`, and `large_put_gets_no_patience`.
