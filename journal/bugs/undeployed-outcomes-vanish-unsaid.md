# `restore` and `recover` lost an undeployed connector's outcomes unsaid

**Found by** an independent model tester of the operator's tools, from a lead. After either, the name was deployed again, a completed take's repeat was refused, and a put's repeat fired twice.

**Cause.** Both looked only at deployed connectors.

**Fix.** `restore` is refused while a connector that its backup lacks keeps outcomes. Those of a name that the backup has go back with it, as asked. `recover` names every row that keeps something.

**Test.** `RestoreTargetTest`, `RecoverAllTest.anUndeployedConnectorIsNamedIfItKeptOutcomes` and `undeployed_outcomes_vanish_unsaid`.
