# A shard waited after an earlier catalog, and then the later one, were put back

**Open.**

**Found by** an independent model reviewer, in four runs of `faults/restored_catalog_deletes_copies.py --way grow`.

**How it showed.** In one run, on overloaded cores, the queue's shard had no leader in time and gave 0 of 10 items. Its logs were lost. In the other three all items came, but `status` was still unhealthy 18 s after the later catalog was put back.

A fifth run showed it too: all 10 items came, but shards 3 and 5 each waited for two servers that ran no copy of them, and `status` asked for `recover`, since a log was from when the shard had other copies. Neither shard had been waiting under the earlier catalog.

**Cause.** Not established. In one log the earlier catalog had moved another, empty shard. Two servers then took the later backup for the older one and ran no copy, and `status` asked for `recover`. The same may have happened to the queue's shard in the first run.

**Still to do.** No fix has been tried, and nobody has checked whether `recover` then gives all items.

**Test.** `restored_catalog_deletes_copies --health` is expected to fail. It does not make the earlier catalog move the queue's own shard.
