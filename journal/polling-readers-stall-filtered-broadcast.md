# Polling subscribers stall a filtered broadcast

**Found by** an independent model tester who tried to break [the second looks](lossy-misses-earlier-take.md) (`faults/polling_readers_stall_filtered_broadcast.py`). It is open, and no fix has been tried.

**How it shows.** 20 subscribers, each behind a `lossy` and a `filter` and 20 ms away, take with timeouts of 250 ms. 2 to 4 puts complete in 25 s, against about 70 with 0.2.0 or without the filters.

**Cause, from reading.** A take that comes during a round can be given the item only at a port right behind a `lossy`. At any other it ends the round, and the takes that the step had planned on expire meanwhile.

**Why the second looks stay.** Without them a step passes over a take that waits, and the item is lost to it. This only costs time.
