# A closing writer ends the sessions that share its name

**Found by** an independent model tester of [the fix for puts behind an upload](close-behind-upload-leaves-put.md), which caused it. The other session got `SUPERSEDED`, and nothing was lost.

**Cause.** The close resumed the name to end its waiting puts, and a session that did not resume has the same generation.

**Fix.** Each stream shows its session's random number. The closing one says `withdraw`, and the leader ends only the streams and requests with that number. Writers that share a name now close in the same way.
To resume only if `leave` is unanswered would have left the bug on slow links.

At first the log lacked those numbers, so a close just after a failover also withdrew what a sharing session had yet to repeat. A stream's saved request now has the number where an HTTP request has its ticket.

**Costs.** A server of 0.4.0 [ignores `withdraw`](closed-put-stays-at-old-server.md). With the cluster out of reach, a sharing writer with puts waiting takes 2 s to close, not one.

**Test.** `closing_writer_ends_sharing_successor`, `test_endings.py` and `DurableWaitingTest.aWithdrawalEndsOnlyTheRequestsOfItsOwner`, with the test after it.
