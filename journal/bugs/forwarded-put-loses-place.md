# A forwarded put lost its place

**Found by** an independent model tester who checked a record of clients' requests (`faults/progress/forwarded_put_loses_place.py`).

**How it showed.** Puts that waited through a follower went behind younger ones after that follower had paused.

**Cause.** The age that a repeat states was honoured only for a client that had settled nothing under this leader.

**Fix.** It is honoured for any client's first unsettled request.

**Test.** `FairnessTest.aRepeatKeepsItsPlaceThoughItsClientHasBeenServedBefore`.
