# A restarted copy stopped a cut-off site's queue for 4 s

**Found by** an independent model tester of the core (`faults/progress/restarted_copy_waits_for_catalog.py`). [The fix for restored servers](restored-server-runs-part-that-left.md) caused it.

**How it showed.** A `durability: site` queue's site was cut off, and a copy restarted. A later failover, or the shard's return to that copy, served nothing for 4.5 s.

**Cause.** A leader whose view the catalog had not confirmed gave the catalog's servers 3 s to start. It did so in every term, though the shard had been served until a moment before.

**Fix.** `RecentService`. While its view is unconfirmed, a server takes the view of each of its shards' serving leaders, and notes that. If it or another copy has such a note from the last 6 s, a new leader
asks the catalog's servers once, and does not wait for them. It then knows what the last leader knew, so no part runs that was not running already. A shard that starts from backups
has no serving leader, and waits as before. So does one whose answering copies were all put back.

[A later fix](absent-server-vouches-for-backups.md) made the notes stricter, and dropped that one question.

**Rejected on paper.** Counting the 3 s from the server's start. Disks that were rolled back would get less time than they had, and a return comes too soon after the start.

**Cost.** Four small calls a second for each copy, while the view is unconfirmed. Such a failover still spends 0.3 s on asking: it took 0.4 to 0.5 s in all.

**Test.** `RestoreTest.aShardThatIsBeingServedChangesItsLeaderWithoutWaitingForTheCatalog`, in which the wait has no end.

**The script.** A model reviewer found that it had lost a sleep of 6 s. The history does not show where that was, so `--rest` now puts 6 s at each place where time could matter. It passes with and without them.
