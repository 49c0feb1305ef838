# A restored server ran a part that had left

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/restored_server_runs_part_that_left.py`).

**How it showed.** A shard's copies were lost, and one server's whole folder was put back. For a moment it served a queue that had moved away: one item lost, one doubled.

**Cause.** A new leader [sets such parts aside](restored-shard-revives-connector.md) by its view, which came from the same backup.

**Fix.** A leader whose view the catalog has not confirmed first takes those of the shard's other copies, and of most of the catalog's servers.

**Cost.** A round trip at the first election after a restart of the cluster. It is 0.3 s if a server is silent, and 3 s if most of the catalog's are. At first it also [held up failovers](restarted-copy-waits-for-catalog.md).

**All three servers.** Another independent model tester put back all three of the shard's servers, and started them before the catalog's (`faults/no_silent_loss/restored_servers_run_part_that_left.py`). Their files are then those of
a restart while the catalog is down, through which a shard must run. Always waiting for the catalog would have broken that promise.

But a file that was copied has a new birth time, which no tool can set. `catalog.seal` holds that of the view. If [too few](absent-server-vouches-for-backups.md) copies' seals fit, the shard waits for most of the catalog's servers, and `status` says so.
It costs one more small write at each save of the view. The first version used the change time, and so took a folder for a backup after `chown` or an upgrade (`faults/progress/touched_folders_wait_for_catalog.py`, by a third
independent model tester; `SealTest`).

**No fix is possible** for three disks that are rolled back block by block and start without the catalog. Nothing that they can read differs from a restart, so one of the two promises has to go. They wait 3 s, and then serve.

**Tests.** `RestoreTest.aShardWhoseServersAllStartWithoutTheCatalogServesUnlessTheyWerePutBack` and `aServerThatIsPutBackWholeLearnsWhatHasLeftBeforeItServes`. The second is a race without the fix; the script is sure.
