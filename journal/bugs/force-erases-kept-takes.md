# A forced undeploy erased kept takes

**What was wrong.** With one item left in a queue, `undeploy --force` reported one dropped, and also erased 20 completed takes. A reader that had lost their answers got 410 for each repeat.

**Cause.** If anything was to be dropped, `Rollout` chose a stage that said `done` in every reader's name. That was by design, against the manual.

**Fix.** Only a client's `done` or an operator's `--forget` ends an outcome. `Stocks.discard` is gone, and the stage that ends rounds, which already emptied the buffers, serves both cases.
Counting the takes as dropped was the other option, and would have kept the loss.

**Cost.** The kept takes hold their room until `done` or `--forget`. No format changed. The old order is still understood, since 0.4.0 sends it.
A first version stopped recording the stage, which left `force_says_nothing_dropped` without the moment for its kill.
During an upgrade the bug remains while 0.4.0 leads both the catalog and the shard.

**How it was found.** By an independent model tester of changes. `DeployTest.aForcedUndeployKeepsTheOutcomesOfTakes` and `faults/exactly_once/force_erases_kept_takes.py` show it.
