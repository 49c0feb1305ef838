# A session ended itself

**Found by** an independent model tester of the clients (`faults/clients/host_names_end_own_session.py`).

**How it showed.** With servers listed as `localhost` and 40 ms away, nearly every named session failed with SUPERSEDED.

**Cause.** The client reached the leader under two spellings of its address, and each attempt resumed. The second ended the first.

**Fix.** All attempts of one session carry the same [generation](replaced-session-lives-on.md), and a resume of the current one ends nothing. A tombstone
keeps each generation that was replaced, so an attempt that comes later still cannot end the replacement.

**Cost.** None beyond that of generations.

**Test.** `GenerationsTest.aSecondAttemptToResumeDoesNotEndTheFirst` and `aLateAttemptToResumeDoesNotEndTheReplacement`. The simulator no longer lets a
living client hear SUPERSEDED.
