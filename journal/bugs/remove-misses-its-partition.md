# A `remove` missed its resource's partition

A pool was deployed with `--partitions 4 --key terminal --independent`. A put at `remove` went to the partition of its id, completed and discarded nothing, and the closed berth was then booked. A put to the right partition got 421. No release had this.

An id tells the partition only if the pool's `id` is the key. Otherwise a put to `NAME/remove` is now turned away, and each partition accepts one that names it.
To refuse the deploy was the other way, but `--independent` promises to accept a pool.

The same hole was at `cancel`, and behind a transformer that unwraps the items. Both ports now go by the item only where the buffer's key is shown to be the partitions'.
That also turns away a put which would have gone right, as behind a transformer that only renames the key. Routing all such puts on trust was built, and missed silently in `cancel_misses_its_partition --way remove`.

`remove_misses_its_partition` and `SeparabilityTest` show it.
