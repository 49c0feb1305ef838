# A queue behind a `lossy` with `durability: site` lies at that site

A model that tested the [placement of bags](bag-makes-jobs-site-durable.md) found it, and 0.6.0 has it too. It is open. The queue's reader had the default durability. With the writer's site dead, it got none of five items.

**Cause.** A `lossy` or a priority must know whether its buffer is full, so that buffer is not split. `BufferPlaces.anchor` gives it to the writer's shard, whatever the reader's has.

Giving it to the reader's would save the items, but stop the `lossy` while its site is cut off, which `durability: site` promises not to do. A refusal would break connectors that run.
Both promises can hold with two fifos: a short one at the writer's site, and a long one that is split. No such rewriting has been tried. `queue_behind_lossy_lies_at_one_site` shows the bug.
