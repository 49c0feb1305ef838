# Cancelled puts happened seconds later

**Found by** an independent model tester of the memory fixes (`faults/cancelled_puts_fire_late.py`).

**How it showed.** Another writer had used up the memory for waiting puts. Of 250 puts that were then cancelled, about 230 reached a reader that came 4 s later.

**Cause.** The shard admitted only each client's next put, and the rest were sent again with a timeout of 0, which fires if it can.

**Fix.** That of [puts which are cancelled before they are sent](cancelled-unsent-puts-fire.md), with its tests.

**Still open** (`--answers`). None fires now, but the refusals come at about five a second, one for each back-off. A cancelled put still carries its value, so that a repeat can be compared with it.
