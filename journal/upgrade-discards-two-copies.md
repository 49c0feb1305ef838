# Two intact copies set their records aside during an upgrade

**Open.**

**Found by** an independent model tester of the last fixes. [The fix for backups that an earlier release gave up](old-abandoned-backup-diverges.md) caused it.

**How it showed.** Both followers crashed just after the upgrade's first election, and started again with intact disks. The leader then lost its disk. None of 10 acknowledged items came, and `recover` did not bring them back.

**Cause.** The leader's first dated entry was on its own disk only. The followers had only undated terms beside a dated copy, so `Raft.isUnprovable` moved their records to `damaged` before they had the leader's.

**Still to do.** No fix has been tried. Such a copy should keep its records until the leader's are saved in their place, or set them aside only for a dated entry that has been committed.

**Test.** `faults/upgrade_discards_two_copies.py --old …` fails. It needs 0.2.0, and so is run by hand.
