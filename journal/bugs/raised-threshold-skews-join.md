# An edited filter between a fork and its join mispaired items

**Found by** [the oracle](../edit-zone.md#the-oracle), once it asked which item a partner is, and by an independent model tester of the operator's tools (`wider_fork_skews_join --way threshold`).

**How it showed.** Orders 101 and 102 waited, since a filter had kept their copies from being priced. Its threshold rose, and they got the prices of 103 and 104.

**Cause.** `Reunions` compared the writers of a join and their ways, but not what drops items on those ways.

**Fix.** If anything on the other branches may have dropped or repeated a held item's copy, all of that must stay, with the channels before it.

**Wrong guess.** The first try also refused a filter on a branch that had none. There every held item has its copy, as `InheritanceTest` knew. The oracle then showed that this does not hold before a `join`, where a copy may have left late. In 100,000 edits it also found a filter that was bypassed but stayed, and a branch that went altogether.

**Cost.** This one edited expression needs `--keep`, even before a `join` whose keys never repeat. The check cannot know that of them.

**Tests.** That script, `ArbitraryChangesTest.alsoWhereItWaitsForAPartner`, and `PartwayItemsTest.anItemMustFindThePartnerThatOneConnectorWouldGiveIt`.
