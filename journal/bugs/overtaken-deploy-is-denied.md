# A deploy that a forced undeploy overtook said that there was no such connector

**Found by** the cluster simulator.

**How it showed.** `describe` showed the new connector, and its `deploy` then answered NOT_FOUND, which promises that nothing has changed.

**Cause.** A forced undeploy ends an install without waiting for its turn. The deploy then looked up its row as if an operator had asked for it.

**Fix.** It answers UNCERTAIN, as every overtaken call does. A refusal would be untrue too: `--reuse` has taken effect by then.

**Test.** `ScenarioTest.aDeployThatAForcedUndeployOvertakesIsNotDenied`.

**Area:** all_or_nothing
