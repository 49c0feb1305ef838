# Cancelled puts happened seconds later

**Found by** an independent model tester of the memory fixes (`faults/clients/cancelled_puts_fire_late.py`).

**How it showed.** Another writer had used up the memory for waiting puts. Of 250 puts that were then cancelled, about 230 reached a reader that came 4 s later.

**Cause.** The shard admitted only each client's next put, and the rest were sent again with a timeout of 0, which fires if it can.

**Fix.** That of [puts which are cancelled before they are sent](cancelled-unsent-puts-fire.md), with its tests.

**Slow refusals** (`--answers`). After that fix none fired, but the refusals came at about five a second, one for each back-off: a cancelled put had to find room to wait, only to be
refused in the next turn. Now one that is its client's next is refused as it arrives, which makes the one behind it the next. It never takes room.
`MemoryTest.cancelledPutsNeedNoRoomToBeRefused` shows it.
