# How the load generator measures without keeping items

The manual has [today's rules](../docs/internals/bench.md). This page has the reasons.

**Problem.** Ten minutes at 300,000 puts a second is 180 million items, and an item's writer and readers may be in different
processes. Nothing can be kept or exchanged for each item, yet every byte must be checked and the report must be true.

| Question | Options | Choice |
|---|---|---|
| Did an item arrive as it was sent? | Keep it; regenerate its padding from its id; or carry a checksum. | The id carries CRC-32C and CRC-32 of all other bytes. Both run in hardware. Unlike regenerating, it needs no knowledge of the writer's shape, so it also works for what a relay passes on. A change escapes with odds of about 1 in 2^64. |
| When was an item *last* taken? | The p99 of all takes, which flatters a connector with one slow reader; a table of all items; or a sample. | Each writer's items are timed at a stride that doubles when its table fills. The stride depends on the item's number alone, so processes time the same items and merge by taking the later time. |
| How many distinct steps? | A set; or HyperLogLog. | HyperLogLog in 64 KiB for each entry. Where the estimate is within 1% of the exact lower bound (each connector's busiest port), the bound is reported. |
| What if the cluster falls behind an open loop? | Queue the puts that are due; or leave the next due time in the past. | The second needs no memory, and the wait still runs from when the put was due. |
| When has a connector drained? | A fixed wait; or quiet, plus `status`. | An early verdict calls buffered items lost, so any doubt lengthens the quiet from 1 s to 5 s with all shards available. A run in which all nine servers were killed just before the load stopped drained with 0 violations. |

The alternatives were weighed, not built.

**Numbers**, on a shared 32-core machine:

- Against a server that only echoes, one process held 300,000 puts and 1,200,000 takes a second over 1,200 connections with 0
  violations, on 8.3 cores (42ea8f6). Messages are most of that: see `client-batching.md`.
- Three processes, one a site, drove Quaymark at 5,000 for 10 s. Their results were 0.71, 0.73 and 0.76 MB, and merged with 0
  violations. The parts that grow with a run are bounded at 400,000 timed items.
- Five minutes at 100,000 puts a second against the echoing server, in a 512 MB heap: 30 million puts, 0 violations, and 90 MB live
  after collection both at 97 s and at 301 s. The rate was **not** held. While the machine's load average was over 100, the run fell
  up to 54 s behind, with about 300 MB live, and then caught up. Whether the machine or the small heap was the cause was not separated.
