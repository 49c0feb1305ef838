# A handover waited for a client that had closed

**Found by** an independent model tester of the clients. A low put and a take were refused beside each other for 10 s. The fix of unwarned streams had caused it.

**Cause.** A library's close only detaches its session, and that left the note by which the successor waits.

**Fix.** Any end of the stream in the old term clears the note, since the handover has then not redirected it. Having every close say `leave` would not have helped 0.4.0's libraries.

**Tests.** `SentAwayTest`, `handover_awaits_closed_client`.
