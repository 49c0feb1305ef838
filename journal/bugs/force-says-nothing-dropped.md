# `undeploy --force` said that it had dropped nothing

**Found by** an independent model tester of the operator's tools (`faults/operations/force_says_nothing_dropped.py`).

**How it showed.** The catalog's leader died during the undeploy. The command reported 0, and five items were gone.

**Cause.** The count was only in that leader's memory, and a repeat that found the connector stopped answered 0.

**Fix.** The count is in the connector's row from when it is made.

**Test.** `DeployTest.theRepeatOfAForcedUndeployTellsWhatItDropped`.
