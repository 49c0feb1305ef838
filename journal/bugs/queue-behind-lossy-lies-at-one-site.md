# A queue behind a `lossy` with `durability: site` lay at that site

A model that tested the [placement of bags](bag-makes-jobs-site-durable.md) found it, and 0.6.0 has it too. The queue's reader had the default durability. With the writer's site dead, it got none of five items.

**Cause.** A `lossy` or a priority must know whether its buffer is full, so that buffer was never split. `BufferPlaces` gave it to the writer's shard, whatever the reader's had.

**Fix.** A whole fifo now lies on a shard that survives whatever its reader's does. That alone would stop the `lossy` while its site is cut off, so from level 4 on the fifo is split,
and [the `lossy` asks the other half before it drops](../asked-splits.md). Connectors that 0.6.0 has placed so are placed anew.

**Tests.** `NeedsTest`, `AskedSplitsTest`, and `queue_behind_lossy_lies_at_one_site`, also with `--fault cut`.
