# A restored catalog had every copy of an intact shard deleted

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/restored_catalog_deletes_copies.py`).

**How it showed.** The catalog and all views were put back from before a shard's copies had moved. The servers that held it deleted their copies, and a later catalog found nothing.

**Cause.** A server deleted whatever a confirmed catalog did not give it, and could not tell that the catalog was older than the copy.

**Fix.** `Tenures`. A server saves, for each copy, a version of the catalog that gave it. A restored catalog has skipped that version, and then the copy is kept in place, unused.

**Cost.** One small file, `copies.json.gz`. A copy that is set aside takes disk until a catalog gives it back, or the operator deletes it.

**A bug of the fix.** Such a copy kept its server from ever joining that shard again (`faults/no_silent_loss/set_aside_copy_bars_server.py`, by another independent model tester). It is now renamed when the server joins.

**Set aside.** Asking whether the shard has a leader elsewhere. An old catalog can found an empty shard with the same number.

**Test.** `TenuresTest`.
