# A repeat gets 404 if an earlier release undeployed its connector

**Since then:** [The conversion of old data](../converting-old-data.md) records where closed ports keep their outcomes.

**Left open then.** Found by an independent model tester of the operator's tools. It is what is left of [a wider bug of 0.2.0](undeploy-hides-fired-step.md).

**How it shows.** Under 0.1.0 or 0.2.0 an item passes a queue, which is then undeployed, or changed so that the port goes. After the upgrade, the repeats of that put and take get 404 in place of
their outcomes. Nothing is lost: they get them once the port is deployed again.

**Cause.** A request finds a closed port's shard through `Layout.closedPorts`, which those releases did not record.

**No fix was tried.** The catalog's leader would have to ask the shards of every old layout what they keep, and write that into layouts that a deploy, a move or a restore may be changing.
It would also need a mark for the layouts that it has filled, and an answer for requests that come before. That is a new mechanism in every upgrade, for an answer that those releases never gave.

**Tests.** `StoredSamplesTest.aRepeatGetsItsOutcomeThoughAnEarlierReleaseUndeployedItsConnector` was expected to fail. So is `faults/upgrades/old_undeploy_hides_outcome.py`, which needs an earlier release.
