# Failed backups killed a server

**Found by** an independent model tester of backups and recovery.

**How it showed.** A script repeated a `backup` whose disk was full. After about ten tries, a server with 13,500 queues ran out of memory.

**Cause.** Each try left a copy of the shard's state on its leader for a minute, and nothing bounded their number.

**Fix.** `CaptureRoom` lets a backup begin only if the others on that server take at most 1/32 of the heap. To get there it ends those that have not been read for 5 s, and otherwise the new one waits.
The cost is that large backups take turns, and one that has waited for 10 s is refused.

Two options were not built. A call with which the command drops its captures would not help if it is killed. A lease from `WorkPool` could refuse a full cluster its only backup.

Reading that fix showed that a backup reminded its servers only every 10 s while it fetched a backlog, so a second one could end it. It now does so each second, between pieces.

**Tests.** `CaptureRoomTest`, `DownloadTest` and `faults/isolation/failed_backups_kill_server.py`.
