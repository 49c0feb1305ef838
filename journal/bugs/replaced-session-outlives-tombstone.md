# A replaced session came back once its tombstone had gone

**Found by** an independent model tester of stale requests (`faults/exactly_once/replaced_session_outlives_tombstone.py`).

**How it showed.** A writer hung with its first put open. A replacement resumed the name, made the put and erased the name. After 1,100 other erasures the first
writer woke and was let in, and the queue had the item twice.

**Cause.** [Watermarks](lost-tombstones-let-puts-in.md) judge only single requests, by their age. A stream was let in at any name that the port did not know, since
it might be an idle session: a ledger with nothing settled was dropped at each failover, and its tombstone could be pushed out too.

**Fix.** Tombstones are bounded, so the port remembers the living instead. A stream *pins* its ledger, in the record that its `opened` waits for, and only a resume or
an erasure lifts the pin. So a stream that had a pin and finds its name in another watermark has been ended, and gets `FORGOTTEN`. This also covers a library's
writers that do not resume: throwaways, and those that keep their outcomes.

**Cost.** One more kind of effect in record format 4. A named session that settles nothing now leaves its name at the port, like one that settled something.
So does a throwaway writer that is killed before its first put has settled. `collect --erase` used to refuse such names, and now frees them. [A close now frees an unused name](idle-names-fill-port.md). After a restore, a session that is newer than the
backup is ended if its port has lost tombstones.

**Tests.** `GenerationsTest.aReplacedSessionStaysOutWhenItsTombstoneHasGone` and `soDoesAWriterThatNeverResumed` fail without the check.
`anIdleSessionOutlastsAnyNumberOfTombstones` and the script's `--idle` guard the sessions that must go on, and `ReusedNamesTest.aNameThatHasSettledNothingCanBeErased` the way to free a name.

**Set aside.** Refusing every stream at an unknown name would end idle sessions, at a single failover of a port with over 1,024 of them. Pinning readers that never resumed
would leave a name for each throwaway that is killed at an empty queue. Such a reader can still come back to an erased name, where it starts anew and doubles no item.
