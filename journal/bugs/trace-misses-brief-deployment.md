# `trace` did not count the steps of a deployment that it never polled

**Found by** the model developer of [the first fix](trace-hides-missed-steps.md), by reading.

**How it showed.** With the tracer held up while a connector was changed, undeployed and deployed again, the steps in between were neither shown nor counted.

**Cause.** A part's count ended with its deployment.

**Fix.** When a connector is frozen for a change or an undeploy, the catalog's leader adds its parts' counts to a sum in the connector's row (`StepCount`).
Once the tracer has left the earlier deployments, it counts as skipped whatever that sum has and it has not.

**Cost.** A change or an undeploy makes one more call to each shard while the connector stands still. If a part that ran when the trace began never answered it, the
sum is not used at the next change, since the steps from before the trace would count as skipped.

**Test.** `AdminTest.traceCountsTheStepsOfDeploymentsThatCameAndWentBetweenTwoPolls`.

**Area:** operations
