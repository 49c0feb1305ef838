# A repeated `recover` named and mended nothing

**Found by** an independent model tester of the operator's tools.

**How it showed.** The server that carried out `recover --all` died once the lost shard ran again. The repeat said only that no shard needed it. The emptied queue was not named, and did not work.

**Cause.** The command named and mended only the connectors of the shards that this very call had restarted.

**Fix.** It also takes those that have not changed since the catalog last recorded a recovery of one of their shards.

That was a guess at what the operator had been told. If a waiting deploy or purge wrote the row before the repeat, the repeat named nothing again, which the cluster simulator found.
So a recovery now logs its connectors' names, and every later `recover` gives them as those of an earlier recovery.
At first it left out those that kept nothing, such as one that a waiting `undeploy` had found empty because of the loss. It now names them for as long as the catalog has their rows.

**Tests.** `ScenarioTest.aRepeatedRecoverNamesAConnectorThatWasUndeployedMeanwhile`, `RecoverAllTest.aRepeatNamesAndMendsWhatAnEarlierCallLeft` and `faults/operations/repeated_recover_names_nothing.py`.
