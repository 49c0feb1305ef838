# A writer that asked for its kept outcomes left its unused name behind

**Found by** an independent model tester of the clients (`faults/clients/kept_outcomes_keeps_name.py`). [Pins](replaced-session-outlives-tombstone.md) caused it, and no release has it.

**How it showed.** Jobs opened a writer, read its kept outcomes, had nothing to put, and closed. Every name stayed, in all three libraries, and counted against the port's 65,536.

**Cause.** The outcomes are read on a stream of their own. The port [counted](idle-names-fill-port.md) that as a second session of the name, which never said `leave`.

**Fix.** If the name has settled nothing, that stream says `leave` once, and waits to be heard.

**Cost.** One more round trip for such a reading.

**Test.** `SessionTest.aReadingOfKeptOutcomesLeavesTheNameToo` fails without the fix. The script covers each library.

**A failed attempt.** It only added `leave` to the recall. With nothing to recall, the reading ended at `opened`, before that was sent.
