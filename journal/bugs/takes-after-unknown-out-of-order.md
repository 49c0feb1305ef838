# After `Unknown`, takes came out of order and survived `cancel`

- **Found by** an independent model tester of the clients: `faults/clients/takes_after_unknown_out_of_order.py`. Sixteen Java takes got items 14,
  15, 16, 1, 2 and so on.
- **Cause.** A caller that inherited a refused take got a new one, on a pool thread and behind later callers. Python and TypeScript did that
  under the lock, but also behind later callers, so copying them would not have been enough.
- **Fix.** [`Takers`](interrupted-take-loses-item.md) gives items to callers in the order of the calls, and `cancel` marks callers as well
  as takes. A cancelled call without a timeout is no longer told `Unknown`.
- **Cost.** In an outage, a cancelled call without a timeout waits for the cluster's verdict.
- **Test.** `test_takes_after_unknown_ones_keep_their_order_and_can_be_cancelled` in the conformance suite.
