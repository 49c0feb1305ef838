# A shard stopped after a restore into the same cluster

**Found by** the cluster simulator, in about one seed of 1,000.

**How it showed.** Servers restarted soon after a restore. A shard then stopped, "since a neighbouring shard knows of a later state", and needed `recover`.

**Cause.** A copy without a leader tells its neighbours the revisions in its log. A restore brings back earlier revisions under the same deployment ids.
The copy read past the restore in its log without noticing it, or had not got that far. The first guess, five copies, had nothing to do with it.

**Fix.** The reading forgets all at a restore. A report also names the latest version of the catalog that the log has heard of, and a shard passes over one from before its own restore (`RevisionReport`).

A shard that was made after the restore had no such version, and was still stopped if a restored part moved there. From level 4 on, the catalog keeps the version (`Fact.RESTORED`).

**Tests.** `ScenarioTest.whatACopyKnewBeforeARestoreStopsNoShard` and `new_shard_stops_after_restore`.

**Area:** no_silent_loss
