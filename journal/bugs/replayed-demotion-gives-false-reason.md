# A replayed `demote` gave a false reason

**What was wrong.** A copy of a `demote` that came after its undo did nothing, rightly. But it waited for the server's leads to go, and then said that no other copy could take over.

**Cause.** The wait went by the request, and not by the catalog.

**Fix.** It waits only while the catalog has the server as demoted.

**How it was found.** By an independent model tester of the commands. `DemotionTest.aDemotionThatIsRepeatedAfterItsUndoGetsItsFirstAnswer` shows it.

**Area:** operations
