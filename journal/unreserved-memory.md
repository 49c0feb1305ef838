# Memory that nobody had reserved

**Found by** a model's review of the code, and by `faults/memory_soak.py`, which was written to show them. It runs three servers with 256 MB heaps.

| Load | How it showed | Cause | Fix |
|---|---|---|---|
| `deploys_at_once` | A server died. | Each deploy was checked against half of the heap, after it had been read, and as if it were alone. | `Workroom`, at the server that gets it and at the catalog's leader. Its JSON is weighed before it is read, and gRPC reads it without copies. |
| `expressions` | Two died. | Compiled expressions were counted for one connector at a time. | A layout records its parts' `Contents`, which `Footprint` adds up. An expression that is in use is never compiled a second time. |
| `initial_items` | One died. | Initial items and constants were not counted. | The same. |
| `cancels` | One died. | Untimed takes share one request, and `cancel` made an object and a timer for each. Their answers then piled up at streams that read slowly. | The shared request expires as a whole, and a `Quota` paces the answers by commits. `Unsent` bounds those that wait at streams. |
| `rounds` | One died. | Values in rounds and searches aside were bounded for each part. A region that had found a step and could not fire it gave up its place and kept the values. | `RoundLoad` and `Turnstile` have a limit for the shard, and such a region keeps its place. |
| `idle_streams` | 120,000 streams brought a heap to 235 MiB. | Streams were limited for each connection only. | A limit for the server. |
| `names` | Not shown: the script erases too few names. | A port kept 1,024 tombstones, and a shard has any number of ports. | Past an eighth of the share, a port's new one pushes out its oldest. |
| `moves` | Only in the simulator. | Room was reserved for what a part held when its move began. | The target weighs what arrives, and has the source give up unless the part has left. |

**Tests.** `WorkroomTest`, `AdminJsonTest`, `UnsentTest`, `RoundLoadTest`, `TurnstileTest`; `FootprintTest`: `theExpressionsAnd…`, `theContents…`;
`MemoryTest`: `cancelledTakes…`, `aPartThatOutgrows…`; `GenerationsTest.aShardThatIsShort…`.

**Cost.** Large deploys take turns, so one that cannot finish holds up other large ones. Connectors with many expressions or large initial items
need larger heaps to be deployed. A shard with very many tombstones forgets names sooner. A receipt has a new field, and a tombstone can push out another.

**Wrong guess.** A limit on the shard's rounds alone left `rounds` as it was.

**Not chosen.** Counting tombstones with clients would have turned new clients away for good, since nothing removes one.

## Still open

Each load passes alone, but a server dies when `cancels`, `rejections`, `idle_streams`, `waiting_puts`, `names` and `moves` run together, and when all do.
Just before one such death the server held 76,797 streams, though its limit is 16,384. A stream is refused only once it is built, and nothing seems to bound those that wait for their
refusal to be written. That is not confirmed, and no fix has been tried. There are two more suspects. The limits are separate fractions of the heap, whose sum can pass it.
And rejections are counted only once they reach their stream, not while they wait for a commit or a network thread.

These grow slowly and have no limit: the catalog's row for each name that was ever deployed, and its leader's note of each name that a call has mentioned in its term.
