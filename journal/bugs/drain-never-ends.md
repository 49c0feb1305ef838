# `drain` never ended while another machine was away

**Found by** an independent model tester of the operator's tools (`faults/operations/drain_never_ends.py`).

**How it showed.** One copy stayed on the drained server, though its twin on the same machine could take it.

**Cause.** `CopyPlacer` tried only the first copy that was not active. That was the absent one, which had nowhere to go.

**Fix.** It tries each in turn.

**Cost.** None.

**Tests.** `RepairPlanTest.aDrainEndsThoughAnotherCopyHasNowhereToGo`.
