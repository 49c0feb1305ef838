# A backup saved a catalog that was rolled back

**Found by** an independent model tester of backups and recovery, by reading. Another showed it on real servers.

**How it showed.** `backup` succeeded while the catalog was stopped for a rollback. That catalog lacked a running connector, and so would the restored cluster.

**Cause.** `Captures` asked only who leads. A stopped catalog has a leader, and so has a restarted shard that is still asking its neighbours.

**Fix.** A stopped catalog refuses the backup, a new leader of it first looks for a rollback, and a shard is captured only once clients may use it.

**Tests.** `RestoreTest.aCatalogThatALateServerShowsToBeRolledBackStopsUntilItIsRecovered` and `faults/no_silent_loss/backup_of_stopped_catalog.py`.
