# A twin refused a backup

**Found by** an independent model tester of backups and recovery.

**How it showed.** An identical cluster refused the backup of 12,000 queues with 960,000 numbers, for lack of memory.

**Cause.** `RestorePlan` held definitions and items together against the limit for definitions alone.

**Fix.** It uses a running server's two limits: half the heap for definitions, and the share of `MemoryPlan` for queues.

That share shrinks as connectors and copies are added, so a cluster can run with queues over it. A backup now names its servers' heaps, and a cluster with as many servers and as large heaps is not held to the share.
Release 0.4.0 refuses a restore with a new field, so backups at level 1 of the formats lack it, and can still need larger heaps.

**Tests.** `faults/operations/twin_refuses_backup.py` and `RestorePlanTest`. Only the latter shows queues over their share. Two runs on real servers filled 120 queues first and deployed more afterwards,
but their items counted for only 42 MiB on heaps of 512 MiB, and 12 MiB on heaps of 256 MiB. Both backups were restored.
