# `recover` warned of a loss that had not happened

**Found by** a model tester, with a power cut of nine servers of which one never returned.

**How it showed.** Three shards had two intact copies each. `recover` said that their connectors "may have lost items". None had, and an operator could not tell this from a real loss.

**Cause.** It went only by whether it gave up a copy.

**Fix.** It [compares the survivors' logs](../set-aside-copies.md#what-recover-knows), and says which of the two it knows, and on what condition.

**Tests.** `RecoveryVerdictTest` and `faults/saved/site_failures.py --way power_cut`.
