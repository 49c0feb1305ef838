# `recover` wrote a stale view over two intact catalogs

**Found by** an independent model tester of replication (`faults/no_silent_loss/recover_rolls_catalog_back.py`).

**How it showed.** After a move and a crash of all servers, the recovered catalog was back before the move, and ten items were lost.

**Cause.** `recover` stamped every row of the latest view over the log. Saved views lag, so the log can be later than all of them.

**Fix.** `recover` writes no view. The recovered leader reconciles as in `restored-catalog-loses-items.md`, row by row, and the later row wins.

**Cost.** None.

**Tests.** `RestoreTest.recoverKeepsWhatTheSurvivingLogsHaveAndTheViewsLack`, which puts old views back instead of racing the save.
