# A connector outside its placement could not be purged

**Found by** an independent model tester of restores. After one onto too few machines for `durability: site`, `purge` and `dead` exited with 2. Looking for the same mistake found it for a site that has lost its last server too.

**Cause.** Both are changes to the same connector, and were planned as a new deploy is.

**Fix.** Upkeep is offered the shards that the connector runs on, and is held to `durability: site` only where the cluster has or can make such a shard.

**Tests.** `restore_keeps_site_durability`, and `RepairTest.aSiteThatItsLastServerHasLeftTakesNoConnector`.
