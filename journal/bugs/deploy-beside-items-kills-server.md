# One admitted deploy killed a server whose shards held items

**Found by** an independent model tester of the operator's tools. The [fix for a lone deploy](lone-deploy-waits-for-itself.md) had caused it.

**How it showed.** With 256 MB heaps and 22 MB of items on each shard, a chain of 95,000 syncs ran the catalog's leader out of memory. Three of 80,000 at once could kill two servers.

**Cause.** A deploy's stages overlooked its request, which so lay in the half of the heap that is kept for the shards, and borrowed a sixth more from there. Nothing asked what the shards held.

**Fix.** Before a stage of over 1 MiB, `Commons` asks the copies for their `Weight`. Requests count against the stage for up to four times that, and the shards lend only what twice that leaves of their half.
A stage that does not fit beside those is refused after 10 s, with the limit. Beside empty shards nothing has changed. The two factors are margins that the script's variants bore out, and no proof.

**Failed attempt.** Counting the request was not enough. Three deploys of 74,000 each fitted, and a server died, probably by holding one's request while it installed another. That is why the loan shrinks too.

**Tests.** `DeployBesideItemsTest`, `WeightTest`; `faults/isolation/deploy_beside_items_kills_server.py`, also with `--deploys`, `--channels` and `--items`.

**Cost.** Beside full shards, 256 MB heaps take a chain of about 53,000 syncs, where 0.2.0 deployed one of 95,000. A repeat of a larger deploy is refused too while they are full.

**Not counted.** Puts that wait unsaved at a leader, and items that arrive during a stage. See [what is still open](../unreserved-memory.md#how-much-is-live-open).
