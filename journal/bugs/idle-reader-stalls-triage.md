# An idle reader stalled a triage

**Found by** an independent model tester of the core (`faults/progress/idle_reader_stalls_triage.py`). [Patience on one shard](two-partner-put-starves.md) had brought it to plain use.

**How it showed.** Three filters sorted items, and one reader waited for a rare kind. The other kinds waited beside their own readers for 1 s, then 4 s, then 16 s.

**Cause.** `Waits` supposed that the source which had passed the idle reader had any item. That passed all three filters, so the readers were kept for a step that no item takes.

**Fix.** A wait rests on what has been seen. A supposed item is dropped wherever the request can do without it. And if it matters to the step, its source counts only once it has been seen with an item that
suits the request (`Sightings`). Such requests are examined before each pass. Either half alone is too little: the first still holds a pool of workers beside the filter, and hides a partner behind a filter that overlaps.

**Failed attempt.** Not watching sources that a lower fragment holds. A reader behind overlapping filters then starved across a cut.

**Still supposed.** An item that [costs too much to judge in a turn](large-put-gets-no-patience.md) counts as one that suits. So does one that a lower fragment holds. A reader that needs two partners for any item could otherwise
starve. On paper it can so hold steps back in vain, but six shapes that were tried did not show that.

**Test.** `IdleReaderTest`.

**Cost.** Up to 16 more searches for each pass, while a request that has been passed waits behind an expression.
