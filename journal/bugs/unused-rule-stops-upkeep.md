# A placement rule that pinned nothing stopped a purge

**Found by** an independent model tester of [that kind's first fix](unmet-placement-stops-upkeep.md) (`unused_rule_stops_upkeep`, its test).

**Cause.** Its site had been removed, and the connector ran on no shard of it.

**Fix.** Upkeep ignores a site that has neither a server nor one of the connector's shards.
