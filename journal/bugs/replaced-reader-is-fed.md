# A follower fed a replaced reader

**Found by** an independent model tester, in a record of clients' requests (`faults/exactly_once/replaced_reader_is_fed.py`).

**How it showed.** A heavy reader hung, and a replacement opened its name. When the first woke, it printed 20 of the replacement's items.

**Cause.** A feed was bound to the ledger, which a resume did not change.

**Fix.** A feed is bound to the [generation](replaced-session-lives-on.md) too, and ends at the record that begins another. It costs nothing.

**Test.** `GenerationsTest.aFeedEndsWithItsGeneration`.
