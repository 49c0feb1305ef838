# A disk that hung was never replaced

**Found by** an independent model tester of replication (`faults/saved/hung_disk_is_never_replaced.py`).

**How it showed.** A frozen volume left its server `active` for good, and its shards one failure from stopping.

**Cause.** A server called itself unfit only when a copy had stopped with an error, and a call that never returns gives none. The thread that judged this also writes to the disk.

**Fix.** `WatchedDisk` notes when each call on the data folder began. The heartbeat says "unfit" while one has waited for 5 s, and `--replace-after` runs from then.

Timing only the log's writes would have missed a copy that hangs while it opens or is deleted, and the server would have been given copies again as soon as it had lost its own.

**Cost.** Two map updates for each call to the disk. A disk that nothing is written to is noticed at the first write.

**Test.** `UnfitDiskTest.aDiskThatHangsIsReplaced`.
