# What channels need of placement

Three wrong answers of 0.6.0 had one root: [a cancel in a mesh](bugs/cancel-misses-job-in-mesh.md), [jobs on one site](bugs/bag-makes-jobs-site-durable.md) and [stale credit](bugs/bag-passes-item-on-stale-credit.md).
`Meshes`, `KeyedPlaces`, `Wiring` and `RackRegions` each had a list of the channels that concern it, and a new kind of buffer got into only some.

`Need` now has one switch over all kinds, with no default, and those classes read it.

## Which buffers a rack keeps whole

| Option | Verdict |
|---|---|
| All in its region, as for a `lossy` | Right, but a bag before pools and one far queue would pay a negotiation for each take. That queue's staleness holds back all requests alike, and so passes none. |
| Have the search ask the far half before it passes an item | It keeps the split, but a far take can be answered between the question and the step. It was [built later](asked-splits.md), for `durability: site`. |
| Those that not each of its steps needs, in a region that can tell items apart | Chosen. `Companions` finds the nodes that always flow with the rack's output. A fifo that merges with another at such a node is not needed by each step, which a tester had to point out. |

## When needs and rules conflict

Two bags on different shards may have such a buffer between them. Or a bag at one site may have to share its shard with a more durable buffer.

| Option | Verdict |
|---|---|
| Refuse the deploy | A connector that already runs could then be neither changed nor restored, unless the planner had a second, lenient mode. |
| Move only the rack whose buffer is in conflict | Built first. A model that tested it found that it put a durable fifo on the rack's single site, and left behind what must lie with the moved rack, so that the planner refused its own plan. |
| Gather all that is tied together in one set, on its most durable shard | Chosen (`BufferPlaces`). It needs no loop and no refusal, so two refusals of 0.6.0 are gone. A log's port and a `join` already yield so. It costs latency, or the rack's running on while its site is cut off, and never an item. |

## Plans of earlier releases

`status --check` could have named them, but until an operator acted they would go on answering wrongly. So the catalog's leader judges each stored plan of several parts, and places an unsafe one anew, as `move` does.
That needs no new format, and so does not wait for `upgrade --finish`.

None of this touches a step's path, or Quaymark's plans, which have no keyed buffer. Nothing was timed.
