# A bag's `durability: site` puts another buffer's jobs on that site

A model that tested 0.6.0 found it. One port cancelled a `jobs` and a bag whose reader had `durability: site`. With that site dead, `work` answered as if there were no job.

Buffers that are cancelled in one step share a shard. `KeyedPlaces` chose the most durable, and then overwrote that with the bag's.

The bag's region now [moves to the more durable shard](../placement-needs.md), as a `join` always did. So it no longer runs on while its site is cut off. `NeedsTest` and `bag_makes_jobs_site_durable` show it.

A model that tested the fix found that of two single sites the first won, so a queue that was read at one lay at the other. Both now give way to a shard with copies at several (`sorted_queue_lies_at_other_site`).
