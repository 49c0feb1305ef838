# `undeploy --force` repeated an old count

**Since then:** [Admin changes name their version](../admin-versions.md), so no call depends on having an id.

**Found by** an independent model tester who read [the fix that saves the count](force-says-nothing-dropped.md), which had caused it.

**How it showed.** Each later `undeploy --force` of a stopped connector said that it had dropped the same items, however long ago they went.

**Cause.** Any call that found the connector stopped was taken for a repeat.

**Fix.** The connector's row names the call that was first answered with the count. Only that call's repeats get it again, and others get 0.
Giving the count only to the call that began the undeploy was rejected: if that call ends in 503, nobody would hear of the loss.

**Cost.** One more commit in the catalog when items were dropped. If a command is killed while the leader finishes its call, a second command says 0.

**What is left.** A call over HTTP, or from an earlier release's command, has no id. A new one and the repeat of one whose answer was lost are the same bytes, at any
time, so one of them must be answered wrongly. If the count first went to such a call, all such calls get it: a false alarm is safer than a hidden loss.

**Tests.** `DeployTest.butAnotherCallHasDroppedNothing`, and `norHasAnotherWithoutAnId`, which was expected to fail.

**Area:** operations
