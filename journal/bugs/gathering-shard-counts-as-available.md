# A shard that waited for a backlog counted as available

**Found by** an independent model tester of the operator's tools. No release had it.

**How it showed.** With one copy down and another [fetching a backlog](../chunks-before-snapshots.md), a shard committed nothing, while `unavailable` was 0.

**Cause.** `status` counted only shards without a leader. This one keeps its leader, since the fetching copy answers heartbeats.

**Fix.** Each copy reports whether it is fetching for a snapshot, and a shard whose majority needs such a copy counts too. `why` names that copy, and so waits a second for a silent server of the shards that it asked.

**Tests.** `BacklogCopyTest`, `CensusTest` of the cluster and `faults/operations/gathering_shard_counts_as_available.py`.
