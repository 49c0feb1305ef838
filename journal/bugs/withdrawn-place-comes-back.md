# A withdrawn request's place came back at some copies

**Found by** the simulator, in one of 5,000 seeds of connectors rich in `lossy` channels and priorities.

**How it showed.** A follower had a saved place in the queue for a request, and its leader had none. After a failover the request could have gone ahead of older ones.

**Cause.** A withdrawal only hid the place. A repeat of the same `seq` showed it again, except at a copy that had been through a snapshot.

**Fix.** A withdrawal erases the place.

**Test.** `LedgerTest.aWithdrawnRequestsPlaceDoesNotComeBackWithItsRepeat`.

**Area:** progress
