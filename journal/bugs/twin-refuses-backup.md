# A twin refused a backup

**Found by** an independent model tester of backups and recovery.

**How it showed.** An identical cluster refused the backup of 12,000 queues with 960,000 numbers, for lack of memory.

**Cause.** `RestorePlan` held definitions and items together against the limit for definitions alone.

**Fix.** It uses a running server's two limits: half the heap for definitions, and the share of `MemoryPlan` for queues. A cluster whose queues were over that share, because it deployed more after they filled, can still be refused.

**Tests.** `faults/operations/twin_refuses_backup.py`.
