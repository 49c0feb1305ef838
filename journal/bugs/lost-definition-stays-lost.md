# Deploying again did not bring a lost definition back

**Found by** an independent model tester of the operator's tools (`faults/operations/lost_definition_stays_lost.py`).

**How it showed.** After a restore of the catalog, the same file was "unchanged", and the connector still could not be described or moved.

**Cause.** The digest alone decided that nothing had changed.

**Fix.** Such a deploy is a change. The new definition stands in for the lost one, since their digests are equal, so held items are kept.

**Set aside.** Saving the new plan as the running one's. Another release may have planned it differently.

**Test.** `RestoreTest.anOldCatalogLearnsWhatWasDeployedSinceAndReusesNoId`.
