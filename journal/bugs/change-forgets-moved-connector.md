# A change undid `move --to` while that server was down

**What was wrong.** A purge or deploy during a restart of the chosen server put the connector on another, for good.

**Cause.** A shard that is away from its home was not offered to the planner, and a connector with no offer at its server lost the operator's choice.

**Fix.** A kept connector's own shards are always on offer, and the choice lasts while the server is a member.

**How it was found.** By an independent model tester of changes. `AdminAnswersTest.aConnectorStaysWithItsServerThoughThatIsDownDuringAChange` and `change_forgets_moved_connector` show it.
