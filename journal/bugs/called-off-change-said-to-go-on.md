# An undeploy that was called off was said to go on

**Found by** an independent model tester of the operator's tools, from a lead. A site was cut off during `undeploy`, which answered that it "will go on when it can". The connector stayed.

**Cause.** The sentence was the same at every stage.

**Fix.** It is said only at a stage that cannot be called off (`Stage.isCertain`). At any other, the answer asks for a repeat.

**Test.** `called_off_change_said_to_go_on`. It is a race: in one run on the old code, the undeploy did go on.
