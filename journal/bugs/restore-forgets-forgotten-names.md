# A restore forgot forgotten names

**Found by** an independent model tester of backups and recovery.

**How it showed.** After `undeploy --forget`, a backup and a restore, the name could be deployed without `--reuse`, and an old put fired again. `balancer off` was lost too.

**Cause.** `Restores.finish` took none of the backup's settings.

**Fix.** The record that writes the connectors also takes these two. The cluster's own forgotten names stay, unless they run in the backup. The other settings are about the old servers or the old history.

**Tests.** `RestoredSettingsTest` and `faults/operations/restore_forgets_forgotten_names.py`.
