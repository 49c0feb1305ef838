# A closed put fired after an outage

**Found by** an independent model tester, in a record of clients' requests (`faults/delayed_or_refused/closed_put_fires_after_outage.py`).

**How it showed.** A high put's client closed while the shard was down for longer than the put's timeout. A take got the item 20 s later.

**Cause.** The withdrawal was carried only for the request's timeout, while the saved request's time began afresh with the next leader.

**Fix.** A server carries a withdrawal until a leader has saved it.

**Cost.** It keeps each such withdrawal, without the value, through the outage.

**Test.** `ForwardingTest.aWithdrawalOutlastsTheTimeoutOfItsRequest`.

**Not a bug: `--stalled forwarder`.** There the client closes while its own server stands still. Take two runs with the same saved request, pause and close. In the
first the client has called its request off. In the second it gave up on the silence, and its repeat is still on its way. Until that arrives the servers get the same
input in both, so they do the same. The first run needs a withdrawal. In the second, one lets a fault erase a saved request, so that a `lossy` loses an item.
A delay does not help, since the repeat may take longer.

The promises choose: a saved request ends by a close only "to a live server", and a server's failure withdraws nothing. So this variant now expects the put to fire.
`spec/waiting.pml` fails without its rule `LIVE_CLOSE`, and `WaitingTest.aServerThatWakesToClosedSocketsWithdrawsNothing` demands the same.
A client that must be sure calls `resume`.
