# A refused seek had moved the other partitions

**Found** by a model that tested 0.6.0. One partition had dropped an old item, and refused a seek to a time. The others had moved and taken its filter, so 10 of 12 later items never came.

**Cause.** Each library sent the seek to all partitions at once, and reported the first error.

**Fix.** A library first opens the whole port, and is told of the partitions. The server now tries the seek at each before it tells, and answers with the first refusal. So the libraries of 0.6.0 are mended too.
If a fault or a race still leaves a seek half done, all three libraries name the partitions that moved, and the command exits with 3.

**Test.** `SeeksTest`, and `faults/all_or_nothing/refused_seek_moves_partitions.py`. `faults/upgrades/seeks_and_histories_in_an_upgrade.py` leaves one half done.

**Cost.** A seek asks each partition twice, and moves none while one is down. `Seek.trial` is a new field, which a leader of 0.6.0 passes without a check.
