# A handover did not name every stream

**Found by** the model that wrote [the earlier fix](lossy-passes-unwarned-stream.md), by reading. No script has hit the window, which is about one turn long.

**Cause.** The server told the engine of a handover stream by stream, in tasks of their own. A stream could hear `opened` from the leader's last record, and be named in the next, which never committed.
Its take then crossed the redirect, and a `lossy` passed it. Reading showed three relatives:

- A stream's check-in after one handover erased the note for the next.
- The handover waited for a commit that could overtake those tasks in the inbox.
- After 250 ms it went ahead anyway.

**Fix.** The engine knows that it is handing over (`Engine.beginHandover`). It names all streams at once, and each new one in the record that its `opened` waits for. A planned handover that cannot save the names in 5 s is called off.
Only a server that is slow or stopping goes ahead without them, after 250 or 500 ms, since the alternative is a failover.

**Test.** `SentAwayTest.aLossyWaitsForTheTakeOfARedirectedStream`, with `OPENING_IN_HANDOVER` and `RETURN_IN_SECOND_HANDOVER`.

**Area:** delayed_or_refused
