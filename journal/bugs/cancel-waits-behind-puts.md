# A `cancel` waited behind its stream's unread puts

**Found by** a model's review of the code (`faults/clients/cancel_waits_behind_puts.py`).

**How it showed.** A writer had sent more puts than the server had room for, and nobody took them. Its `cancel` was never read, nor was the
`done` that would have let its puts go on.

**Cause.** A stream that has no room is not read, and HTTP/2 has no way past unread messages.

**Fix.** Once a stream has waited 0.5 s in all, the server reads on. It acts on everything but puts, of which it keeps only the numbers
(`SkippedPuts`). When there is room it rejects them as `TOO_MANY`, which the libraries of every release answer by sending them again.

**Cost.** A writer that is held back for long sends some puts twice.

**Test.** `PortStreamTest.aCancelAndADoneGetPast…`. `StalledStreamsTest` used to wait for held-back writers to be ended. They may now be read to
their end first, so it waits for either, and for the buffers to empty.

**Not chosen.** Rejecting at once would have every blocked writer send its puts over and over. A `cancel` on a second stream would have helped only new clients.
