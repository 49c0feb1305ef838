# One old disk overwrote two good copies

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/old_disk_of_lone_copy.py`).

**How it showed.** A folder from when a shard had one copy was started first. It served alone, and its history then won: 5 of 16 items lost, 3
doubled. A folder from just after `recover` did the same.

**Cause.** A group of one elects itself. A folder was doubted only if its catalog had never known another server.

**Fix.** A shard's only copy starts once the catalog's leader has confirmed the view. A folder with the catalog's only copy waits for all the seeds,
or for a later view, unless the server stands alone.

**Cost.** A shard with one copy needs the catalog in order to restart. The lone survivor of a `recover` must be restarted with seeds that answer, or
none: nothing tells it from its own backup.

**Tests.** `RestoreTest.aDiskFromWhenAShardHadOneCopyWaitsForTheOthers` and `aDiskFromWhenRecoverHadLeftOneCopyWaitsForTheSeeds`.
