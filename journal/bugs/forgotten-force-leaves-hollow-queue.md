# A new leader of the catalog forgot a forced undeploy

**Found by** an independent model tester of the operator's tools, from a lead. The catalog's leader restarted after `undeploy --force` had given up the copy of a backlog. The connector ran on without those items.

**Cause.** Only that leader's memory knew of the force, while the old parts were already being erased.

**Fix.** The connector's row records it first (`Deployment.forced`), as [each other intent](../true-admin-answers.md). A leader of 0.4.0 skips that field.

**Test.** `BacklogCopyTest.theCatalogRecordsThatACopyIsGivenUp` and `forgotten_force_leaves_hollow_queue`.
