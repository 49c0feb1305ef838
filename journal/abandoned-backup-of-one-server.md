# A backup from a history that was given up replaces acknowledged items

**Found by** an independent model tester of the restore fixes (`faults/abandoned_backup_of_one_server.py`). It is open, and no fix has been built.

**How it shows.** The whole cluster is put back to Monday, and goes on. Later one server gets its backup from the Tuesday that was given up. Its items replace the newer ones, and `status` is healthy.

**Cause (inferred).** After the rollback, terms and indexes are used again. So the old log seems to match the leader's, and is never cut.

**What a fix needs.** Terms that never repeat, such as by a random part, would let the leader see the difference. But the copy's snapshot and committed entries differ too, and Raft never takes those back.
So the copy must also learn to set itself aside and start empty. Both change what a log means, and need the simulator and the model first.
