# A late `resume` ended a later take

**Found by** an independent model tester, in a record of clients' requests (`faults/exactly_once/late_resume_ends_session.py`).

**How it showed.** A `resume` lay at a paused server. The service resumed elsewhere and waited with a take, which ended when the server woke.

**Cause and fix.** Those of [a late put](late-copy-after-forget.md): a `resume` that is older than the name's generation now gets 503, and ends nothing.

**Test.** `GenerationsTest.aSingleRequestIsJudgedByItsAgeUnlessItShowsTheGeneration`.
