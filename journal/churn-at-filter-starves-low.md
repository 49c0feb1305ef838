# A low input starves while puts come and go at a remote port

**Found by** an independent model tester of steps across cuts (`faults/churn_at_filter_starves_low.py`). It is open, and no fix has been tried.

**How it shows.** 300 routine puts wait at a filter before the high input, 20 ms away, expire and come again. None is urgent, yet low puts wait for up to 15 s.

**Cause, from reading.** The reason that lets a low item flow is a digest of all the items that wait at that port. Any arrival or departure within a round trip ends the round.

**What a fix needs.** The port's fragment must check what the reason means, that no waiting item can flow high. A [filtered broadcast](polling-readers-stall-filtered-broadcast.md) needs much the same.
