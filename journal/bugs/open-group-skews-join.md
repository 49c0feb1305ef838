# An open group got a later item's partner

**Found by** an independent model tester of [that kind's first fix](dropped-port-skews-join.md) (`open_group_skews_join`).

**Cause.** `Reunions` looked only beyond a holder, and a `join` is itself the meeting.

**Fix.** It judges each of a holder's inputs, and counts the holder's own meeting.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
