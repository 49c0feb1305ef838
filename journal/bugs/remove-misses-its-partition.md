# A `remove` missed its resource's partition

A pool was deployed with `--partitions 4 --key terminal --independent`. A put at `remove` went to the partition of its id, completed and discarded nothing, and the closed berth was then booked. A put to the right partition got 421. No release had this.

An id tells the partition only if the pool's `id` is the key. Otherwise a put to `NAME/remove` is now turned away, and each partition accepts one that names it.
To refuse the deploy was the other way, but `--independent` promises to accept a pool.

`remove_misses_its_partition` shows it.
