# A forced undeploy lost the item of a late take

**Found by** an independent model tester of the operator's tools.

**How it showed.** A reader worked while a change copied a backlog, and `undeploy --force` ended the copy. The repeat of the reader's last take got 503 for good.

**Cause.** The undeploy waited for the chunks of the outcomes that were kept at one moment. The connector ran on, and a later take kept a chunk that only the old shard had.

**Fix.** A connector whose copy is given up is paused and drained before its outcomes are listed, and that rollout never lets it run again. Changes and moves share the code.
The request is not in the catalog until the old parts are gone. So a later leader of the catalog lets the connector run, until the undeploy is repeated.

**Tests.** `BacklogCopyTest.noTakeCompletesOnceAForcedUndeployHasGivenUpTheCopy` and `faults/saved/force_in_copy_loses_late_take.py`.
