# A retry stalled behind an unread copy, or counted while it waited

- **Found by** a model tester, before 0.6.0. With a `lossy` before `work` and a fifo to an unread port, a job neither came back nor failed. With a fifo and a transformer before `work`, it failed though no retry was confirmed.
- **Cause.** The buffer guessed from the graph where a retry was of which no port had told. Syncs and fifos to any port meant "on its way", and any other channel meant "dropped".
- **Fix.** Such a retry [counts only on evidence](../confirmed-retries.md#a-retry-of-which-no-port-has-told), and the buffer asks the parts where it can be.
- **Tests.** `retry_is_lost_on_its_way`; `SilentWorkerTest.oneThatALossyDropsIsGivenAgainForFree`, `aRetryKeepsItsLeaseWhileItWaitsInABuffer` and `butOneThatCanGetToNoSuchPortCounts`.
