# A server that was restarted with another `--site` left that site unusable

**Found by** an independent model tester of the operator's tools (`faults/operations/corrected_site_is_unusable.py`).

**How it showed.** A server first ran with `--site cc`, then with `--site c`. `status` showed it at c, and nothing could be placed at either site.

**Cause.** The catalog took the new site, but the server stayed the home of a shard at the old one, and so was given no other.

**Fix.** The server leaves its shard, as if it had been removed, and gets one at its new site. The old shard's lead goes to a server at its site if there is one, and so do the copies of a `durability: site` shard.
Relabelling the shard instead would have moved connectors away from the site that their rules name.

**Cost.** One more shard.

**Later.** If the old site has too few servers left, its shards run elsewhere. `status` and `why` now say so, and a deploy cannot name a site without servers (`RepairTest`).

**Test.** `RepairPlanTest`.
