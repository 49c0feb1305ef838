# Putting back the catalog's folder lost items on intact shards

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/restored_catalog_loses_items.py`).

**How it showed.** After the restore a new connector got the id of a running one, whose ten items were lost.

**Cause.** The restored log gave out versions again, and a version is a deployment's id. Views ignore lower versions, so nothing noticed.

**Fix.** `Reconciliation`. A leader that has followed no other since its start asks every server for later rows, takes them, and skips to a version
beyond all views and the clock, before it does anything else. The skipped range is recorded, so a server that was away is recognised by its heartbeat
and asked too. Views are saved soon after a change to their own shards' parts, and `status` names a part that no catalog remembers. Rewriting only
when a later view is seen was rejected: after a crash there may be none, and ids would still be reused.

**Cost.** After a restart of all its copies the catalog waits up to 2 s for silent servers, and ids grow to 8 bytes. Saving views can take a tenth of
one thread while deploys go on. Definitions are only in the log, so those made after the backup stay lost.

**Tests.** `RestoreTest.anOldCatalogLearns…` (two) and `aConnectorThatNoViewRemembersIsNamed`.
