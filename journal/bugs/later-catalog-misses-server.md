# A later catalog that was put back never reached a running server

**Found by** an independent model tester of the restore fixes (`faults/no_silent_loss/later_catalog_misses_server.py`).

**How it showed.** Monday's catalog had been put back, and `status` asked for a later one. Tuesday's was put back on the catalog's servers. A fourth server went on answering 404 for Tuesday's connector.

**Cause.** Its view had skipped Tuesday's versions, and a delta has only the rows after the view's version.

**Fix.** If a view has skipped the version of the log that was put back, the log's rows from that gap get new stamps.

**Test.** `CatalogTest.aLaterBackupReachesTheViewsThatFollowedAnEarlierOne`.
