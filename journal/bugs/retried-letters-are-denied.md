# `dead retry` denied what it had done

**What was wrong.** The catalog's leader was killed during the command. All five letters went back, and the answer was that there were no such letters. `dead drop` did the same.

**Cause.** The count was a local variable, so the repeat at the next leader began at 0.

**Fix.** [The count commits with the change](../true-admin-answers.md), together with the ids found so far.

**The same mistake elsewhere.** A later run of letters that was refused made the whole call a refusal; those letters now count as having stayed. A purge's repeat dropped again if
the connector had been placed anew in between; that placing now keeps the purge's answer. Both were found by reading, and have no test of their own.

**How it was found.** By independent model testers of changes and of keyed buffers. `AdminAnswersTest.aNewLeaderCountsTheLettersThatTheOldOneDropped` and `retried_letters_are_denied` show it.
