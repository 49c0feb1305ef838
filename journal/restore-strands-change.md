# A restore left a change that could never end

**Found by** an independent model tester of the operator's tools (`faults/restored_catalog_strands_change.py`, `faults/restored_shard_strands_change.py`).

**How it showed.** All servers crashed during a change, and the catalog or the old shard was put back. The connector stayed `changing`, its items out of reach, and could not be undeployed.

**Cause.** A replacement could only go forward. That needs the new definition, which the views do not have, and the items that were approved.

**Fix.** The catalog asks the shards which new parts have started. If all have, it finishes. If none has, it lets the old connector run again. If only some have, neither is safe: it says so, and
`undeploy --force` works. A move that has arrived no longer needs the definition either.

**Set aside.** Keeping new parts frozen until all are installed, which would end the third case. Every change would pause for longer.

**Test.** `RestoreTest.aChangeWhoseDefinitionIsLostEndsWhereItsShardsAre` and `aChangeThatARestoredShardCannotMakeIsCalledOff`.
