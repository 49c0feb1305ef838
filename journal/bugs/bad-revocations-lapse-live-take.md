# A malformed `revoked.txt` ended a live reader's take

**Found by** an independent model tester of the clients.

**How it showed.** A leader's file had a typo for 14 s. A `lossy` dropped an item, though its reader's take had been saved and the reader called all the while.

**Cause.** That server turned every client away, kept its lead, and counted the time as the reader's absence.

**Fix.** A client's lease runs only while its leader would let it in (`Absence`). That covers saved requests, awaited clients and workers' names.
A client whose session ends meanwhile is [awaited](../awaited-clients.md), since it cannot send its next take.

**Not chosen.** Giving up the lead would serve clients sooner, but does not help if all servers have the same file.

**Cost.** Steps that rely on such a client's absence wait until the file is mended.

**Tests.** `SentAwayTest` and `bad_revocations_lapse_live_take`.
