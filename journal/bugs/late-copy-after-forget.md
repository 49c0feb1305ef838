# A put fired again after `forget`

**Found by** an independent model tester (`faults/exactly_once/late_copy_after_forget.py`).

**How it showed.** A put went to a paused server, was repeated elsewhere, and its name was erased. The server woke, and the item arrived twice.

**Cause.** An erased name left nothing behind, and a server that woke took what it read for new.

**Fix.** An erasure begins a [generation](replaced-session-lives-on.md) too, which a tombstone keeps, and [older requests](put-fires-after-resume.md) stay out.
A request that is read after a stall counts as old as the stall. It also waits 50 ms, so that a close which lies behind it is read first.
When a tombstone is pushed out, the leader keeps its time, and turns away older requests of any name that it does not know.

**Cost.** Those 50 ms, for half a second after a stall.

**Test.** `GenerationsTest.anErasedNameKeepsOutWhatCameBeforeAndThenStartsAnew` and `aLateRequestIsKeptOutEvenWhenItsTombstoneHasGone`;
`WakingClockTest.whatIsReadOnWakingIsAsOldAsTheStall`.

**What stays.** An erased name may start anew, so a copy that the network holds before any server sees it looks like such a start.
