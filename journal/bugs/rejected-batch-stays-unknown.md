# A rejected batch stays unknown

- **Found by** an independent model tester of HTTP. A batch of 500 that the leader answered with 400, 410 or 429 got 503 from the other servers, at every repeat.
- **Cause.** The rejections were too large to pass on at the first try. The forwarder could not tell them from outcomes, and so doubted the next try's answer.
- **Fix.** The leader sends only the first of them.
- **Tests.** `rejected_batch_stays_unknown`, and `ForwardingTest`.
