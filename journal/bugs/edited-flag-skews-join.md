# A transformer before a filter widened a fork unnoticed

**Found by** an independent model tester of [the second fix](wider-fork-skews-join.md) (`wider_fork_skews_join --way flag`).

**Cause.** That fix compared the ways round a holder by their ports and filters, and so was still a list of objections.

**Fix.** Items between a fork and its join are carried only if all meetings ahead are fed as before: by the same old ports, in as many ways. The comparison of ways is gone.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
