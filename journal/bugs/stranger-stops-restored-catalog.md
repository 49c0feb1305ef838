# A lost cluster's server stopped the cluster that had its backup

**Found by** an independent model tester of the operator's tools, from a lead. [The watch for a second founding](emptied-seed-founds-again.md) had caused it, so no release had it.

**How it showed.** A backup was restored at the old addresses, with one seed. An old machine booted and dialled them, and the catalog stopped.

**Fix.** A restore notes the ids of the backup's cluster as known, since the operator has chosen this one over it.

**Test.** `RestoreTargetTest` and `stranger_stops_restored_catalog`.
