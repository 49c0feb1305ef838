# A change could put a history on a single site

- **Found by** a model that tested 0.6.0, by reading. It has not been shown on a cluster.
- **How it would show.** A change gives up the shard of a part that has a history, or removes a port that keeps outcomes. Those then go to a part with `durability: site`, and are lost with that site.
- **Cause.** Their keeper was chosen by the order of the shards.
- **Fix.** A plan lists the parts on single sites last. Where any rule asks for such a part, the first part is the keeper.
- **Cost.** Those histories are not spread over the parts.
- **Test.** `StakesTest.aHistoryThatMustMoveDoesNotGoToASingleSite`.

**Area:** saved
