# A reader that polls eagerly gets almost nothing from a broadcast across sites

**Found by** an independent model tester of the core. Release 0.2.0 has it too.

**How it showed.** `sync(in, x) sync(in, y)`, with the writer 40 ms from both readers. The put and the take at `x` wait all the time. `y` polls with a timeout of 15 ms, again
within 20 ms of each answer. In 30 s, 1 of 375 takes got an item. With pauses of 0.5 s, all 45 did.

**Cause.** Not proven. A take stays past its timeout only if its port is reserved, and `Reservations` reserves it only if a review finds the put free and the take absent.

**Failed attempts.** Ending a `Lack` that names no end gave 5 of 360. Also keeping a `Lack` while its end is held gave 6 of 297.

**Test.** `faults/eager_poller_starves_broadcast.py`, expected to fail.
