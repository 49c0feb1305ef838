# A cut never stepped after `recover`

**Found by** an independent model tester of backups and recovery.

**How it showed.** A site was lost, and `recover --all` started its shard empty. A `sync` between that shard and another fired no more, if the shard had been recovered before or had run 0.3.0.

**Cause.** A participant drops each round that is not above the latest that it has prepared for that coordinator. The empty shard began at term 10,001, below the lost history's. A coordinator likewise refused the early votes of a participant whose term had fallen.

**Fix.** Neighbours say which term they remember, and the shard [goes beyond it](../lost-histories.md#terms). That also covers `adopt`, and a `recover` that only tells the catalog, which skipped no terms at all.

**Tests.** `LostHistoryTest`, `faults/progress/recovered_cut_never_steps.py` and `adopted_cut_never_steps.py` beside it. Every run of the engine simulator fails if a shard commits such a skip.
