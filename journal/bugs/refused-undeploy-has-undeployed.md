# A refused `undeploy --forget` had undeployed

**What was wrong.** If a take completed just as the call began, the answer was 409, and the connector was gone: about one refusal in seven.

**Cause.** Kept takes were checked before the stop, while steps still ran, and again after it, when it could not be undone.

**Fix.** [All conditions are checked where the call can still be undone](../true-admin-answers.md). The stopping row says that a forget follows, and `Rollout` checks for kept takes once the parts have paused.

**How it was found.** By independent model testers of changes and of the API. `AdminAnswersTest.anUndeployThatIsRefusedForAKeptTakeLeavesTheConnectorRunning` and `refused_undeploy_has_undeployed` show it.
