# A new subscriber's join mispaired all items

**Found by** an independent model tester of changes (`new_subscriber_skews_join`).

**Cause.** Its fork and its join both counted as a new reader, which may lie on both sides of a queue.

**Fix.** The same as for [a dropped port](dropped-port-skews-join.md).

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
