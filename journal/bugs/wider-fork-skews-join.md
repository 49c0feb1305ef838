# A fork for other items hid a new one

**Found by** an independent model tester of [that kind's first fix](dropped-port-skews-join.md) (`wider_fork_skews_join`).

**Cause.** It compared only the numbers of ways round a holder.

**Fix.** Each new way round must have been there before, for the same ports and with the same filters.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
