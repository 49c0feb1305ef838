# An edit parted partners behind a rule, or in a join of one stream

**Found by** an independent model tester of [that kind's first fix](shared-edit-parts-partners.md) (`sorter_edit_parts_partners`).

**Cause.** A component with several rules sorts items as a router does. And a `join` pairs by key, so copies that were transformed differently meet other items.

**Fix.** Both count as bringing different items together.

**Cost.** With items held, an edit before a fork whose branches have different expressions, and end at a `join`, needs `--keep`.

**Tests.** That script, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
