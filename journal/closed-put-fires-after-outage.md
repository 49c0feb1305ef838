# A closed put fired after an outage

**Found by** an independent model tester, in a record of clients' requests (`faults/closed_put_fires_after_outage.py`).

**How it showed.** A high put's client closed while the shard was down for longer than the put's timeout. A take got the item 20 s later.

**Cause.** The withdrawal was carried only for the request's timeout, while the saved request's time began afresh with the next leader.

**Fix.** A server carries a withdrawal until a leader has saved it.

**Cost.** It keeps each such withdrawal, without the value, through the outage.

**Test.** `ForwardingTest.aWithdrawalOutlastsTheTimeoutOfItsRequest`.

**Still open: `--stalled forwarder`.** There the client closes while its own server stands still. That server cannot tell a client that has called its request
off from one that gave up on the silence and will repeat it. Withdrawing for the second lets a fault erase a saved request, so that a `lossy` loses an item:
`spec/waiting.pml` fails without its rule `LIVE_CLOSE`, and `WaitingTest.aServerThatWakesToClosedSocketsWithdrawsNothing` demands the opposite of this variant.
Both cannot hold, and the rule that loses no item was kept. A client that must be sure calls `resume`.
