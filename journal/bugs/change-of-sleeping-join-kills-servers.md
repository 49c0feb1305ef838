# A change or move of a sleeping `join` killed servers

**Found by** an independent model tester of the operator's tools. [Shelves](../shelves.md#rows) had caused it, so no release had it.

**How it showed.** A `join` with 600,000 open groups slept under 256 MB heaps. A change killed its leader, and each next one. So did a move.

**Cause.** Both bring every row back from its shelf. A sleeping part was not weighed, and a change was always granted the room that its part had already.

**Fix.** A sleeping part is weighed, and every part reports its shelved rows (`Space`). A move or change that would carry more of them than the source's heap can hold is refused.
That covers `dead retry` and the purge of another buffer. A purge of the rows themselves carries none.

The tester also saw `status --check` pass, and `dead list` advise `tidelock up`. A part's report now says why it sleeps, whether it is halted or does not fit, and all tools use that.

A later tester restarted the servers with small heaps in the middle of a change, which had been weighed under large ones, and they died again. A change or move is now weighed each time that it begins to carry (`--way begun`).

**Rejected.** Refusing every change of a sleeping part. A purge or a smaller definition is its way out.

**Test.** `MemoryTest.shelvedRowsAreHandedOverOnlyIfTheHeapCanHoldThem`, its neighbour, and `change_of_sleeping_join_kills_servers`.
