# A folder from another cluster overwrote a shard

**How it showed.** One server got `groups/shard-N` from a younger cluster with the same server ids (`faults/no_silent_loss/foreign_copy_replaces_shard.py`). It overwrote both intact copies.

**Cause.** Only the server's view named its cluster. The copy's dated term was the latest, so it was elected.

**Fix.** Each copy stores the cluster's id. One with another id is set aside before its log is read. A foreign folder of an earlier release has no id, and is
[caught as one that was put back](../marks.md).

**Tests.** The script, `AbandonedHistoryTest`, and the planted bug `start-foreign-copy`.
