# A log took the room that its snapshot needed

**Found by** the model that fixed [passed results](passed-results-fill-disk.md). With 75 MiB free, `passed_results_fill_disk --letters 1500000 --value 900000` filled the disk, and its shard stopped.

**Cause.** On a short disk a snapshot was due once the log had grown by the size of the last, here 45 MiB. The next then no longer fitted, and only a snapshot frees the log.

**Fix.** It is also due when the log has grown by half of what is free beside one more snapshot, but by no less than 3 to 4 MiB.

**Cost.** Such a disk writes snapshots up to eight times as often. One that other files leave no room for a snapshot is [full](../storage-errors.md).

**Test.** `ShortOfSpaceTest`, and that script.
