# After `recover`, connectors stayed frozen while `status` was healthy

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/recover_undoes_catalog_record.py`).

**How it showed.** Changes had just begun when two copies of the catalog failed. After `recover`, 24 of 24 queues were `running` and frozen.

**Cause.** The new leader committed a record that froze them, and `recover` then wrote an earlier view over it, so nobody thawed them.

**Fix.** That of `recover-rolls-catalog-back.md`; no rollout begins before the leader has reconciled. A shard also thaws a part that the catalog says
is running, once no later order can exist (`Strays`).

**Cost.** None.

**Tests.** `RestoreTest.recoverKeepsWhatTheSurvivingLogsHaveAndTheViewsLack` and `StraysTest`.
