# Names that had settled nothing stayed at their port

**Found by** an independent model tester of [the fix for replaced sessions](replaced-session-outlives-tombstone.md), which caused it.

**How it showed.** A program opened and closed 66,000 named writers, and put nothing. The port then refused every new client (`faults/clients/idle_names_fill_port.py`).
A throwaway name also stayed if its opening was cancelled (`faults/clients/cancelled_opening_keeps_name.py`).

**Cause.** A stream pins its name's ledger, so that a replaced session can be told from an idle one. A library ends a stream in the same way whether it closes or moves on,
so the pin outlived a close. A session that was closed before it heard `opened` sent nothing, though the port might have pinned its name.

**Fix.** Pins are counted, and all three libraries send `leave` when they close a session that has numbered nothing at a name that has settled nothing. It is sent once, so a
fault can leave a pin too many, but never one too few. An opening that does not resume goes on after it is called off, only to say `leave`. It erases nothing, since its caller
may be trying the same name again. The withdrawal of an HTTP request, and a resume by a library of 0.2.0, pinned names too, and now give their pins back.

**Cost.** Such a close takes a round trip, and up to 1 s if no server answers. Record format 4 has one more kind of effect, for a name with several pins.

**What stays.** A name stays, [until its port is full](killed-names-fill-port.md), if its `leave` is never sent or is lost: the program is killed, the leader fails just then, or a resuming opening is
called off after it reached the leader. So does that of a 0.2.0 library's session that keeps its outcomes or has reconnected.

**Tests.** `GenerationsTest.anUnusedNameStaysUntilTheLastOfItsSessionsHasLeft` and `aReplacedSessionStaysOutWhenItsReplacementHasLeft`, and `SessionTest.aSessionThatIsClosedUnusedLeavesItsName`
and the one after it, fail without the fix. `faults/clients/closed_session_keeps_name.py` covers each library. `ReusedNamesTest.aNameThatHasSettledNothingCanBeErased` relied on a closed
session's name staying. It now leaves the session open, under the same assertions.

| Set aside | Why |
|---|---|
| Lift the pin when a client cancels its stream. | A library also does that to a silent stream, and its idle session would be ended. |
| Drop unused names when the port is full. | They would first take 64 MiB of the shard's memory, and the one that is dropped may be alive. |
