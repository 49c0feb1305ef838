# An edit of keys parted held items from their partners

**Found by** an independent model tester of changes (`shared_edit_parts_partners`).

**Cause.** One edit before a queue that feeds both inputs of a join was accepted, since copies of an item agree. But filters can send different items there.

**Fix.** That holds only if the same filters, routers, `lossy` channels and initial items lie between the edit and each input.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
