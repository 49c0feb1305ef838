# A restore left a change that could never end

**Found by** an independent model tester of the operator's tools (`faults/no_silent_loss/restored_catalog_strands_change.py`, `faults/no_silent_loss/restored_shard_strands_change.py`).

**How it showed.** All servers crashed during a change, and the catalog or the old shard was put back. The connector stayed `changing`, its items out of reach, and could not be undeployed.

**Cause.** A replacement could only go forward. That needs the new definition, which the views do not have, and the items that were approved.

**Fix.** The catalog asks the shards which new parts have started. If all have, it finishes. Otherwise it lets the old connector run again, since no new part fires before all are installed. A move that has arrived no longer needs the definition either.

**Failed attempt.** At first each new part fired once it was installed, and a change of which only some had started could only be undeployed by force. Another independent model tester showed that
this lost 60 items and said "dropped 0" (`faults/no_silent_loss/stranded_change_drops_unsaid.py`). That way out remains for a change that an earlier release began, and for a new part's shard that is put back.

**Cost.** A change pauses its connector for two more commits.

**Test.** `RestoreTest.aChangeWhoseDefinitionIsLostEndsWhereItsShardsAre` and `aChangeThatARestoredShardCannotMakeIsCalledOff`.

**Since 0.4.0** a shard that was put back stops, and `recover --all` starts afresh the parts that it lacks, so `--force` is not needed (`RecoverAllTest`).
