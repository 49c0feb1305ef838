# Intact copies set their records aside during an upgrade

**Since then:** [Marks](../marks.md) have replaced the dates. What is left of it is a [limit on data of earlier releases](../../docs/limits.md#data-of-earlier-releases).

**Found by** two independent model testers of the last fixes. [The fix for backups that an earlier release gave up](old-abandoned-backup-diverges.md) caused it, and no release had it.

**How it showed.** Both followers crashed just after the upgrade's first election, and started again with intact disks. The leader then lost its disk. None of 10 acknowledged items came, and `recover` did not bring them back.
One crash was enough if the third copy lagged: as few as 46 of 210 items came, and `status` was healthy.

**Cause.** The leader's first dated entry was on its own disk only. A follower with only undated terms beside one dated copy moved its records to `damaged`, which left the leader with the only whole copy.

**Fix.** `Census.wentOnDated` sets a copy aside only if a majority without it have dated logs. Each of those has all that was committed before the upgrade, so no record is left on fewer than a majority.
A promise that stands in for an absent copy does not count, since its position may be the partner's. The check moved to the restart gate's first pass, beside the two others of its kind. A copy that is merely slow to pass the gate at an upgrade so keeps its log.

**Cost.** A backup from a history that was given up is no longer caught while only one other copy is dated or in reach. That is as in 0.2.0, takes a restored cluster and a wrong backup, and was among the known issues.
For the same reason the copies now differ in `AbandonedHistoryTest.twoCopiesThatWentOnFromLongBeforeAnUpgradeThatWasGivenUpKeepTheirWork`, which was expected to fail. They used to agree on the wrong history.

**Tests.** `UndatedLogTest.noLogIsGivenUpWhileOnlyTheLeadersIsDated`, and `faults/upgrades/upgrade_discards_two_copies.py --old …`, which needs 0.2.0 and so is run by hand.
