# A `remove` missed its resource's partition

A pool was deployed with `--partitions 4 --key terminal --independent`. A put at `remove` went to the partition of its id, completed and discarded nothing, and the closed berth was then booked. A put to the right partition got 421. No release had this.

An id tells the partition only if the pool's `id` is the key. Otherwise a put to `NAME/remove` is now turned away, and each partition accepts one that names it.
To refuse the deploy was the other way, but `--independent` promises to accept a pool.

A review by a model found the same hole at `cancel`, and that a transformer which only renames the key was now turned away too. Both ports now follow one rule.
A routed put is turned away if some items reach the buffer as they were put, under another key. If all may have been altered, it goes by the item, and any named partition accepts one too.

`remove_misses_its_partition` and `SeparabilityTest` show it.
