# Feeding a join from one port mispaired all its items

**Found by** an independent model tester of changes (`dropped_port_skews_join`).

**How it showed.** Orders waited for prices from a port. A change priced them at their own port instead, so the held ones got the prices of later orders.

**Cause.** The new fork was both behind the orders and before their partners, and the check took that for one harmless edit. Its oracle did not ask which item a partner is.

**Fix.** Items are not carried to a holder that has more ways round it to a meeting than their own had (`Reunions`). The first try counted those for every holder, which took three minutes for 30,000.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
