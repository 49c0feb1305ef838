# Memory that nobody had reserved

**Found by** a model's review of the code, and by `faults/isolation/memory_soak.py`, which was written to show them. It runs three servers with 256 MB heaps.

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

## The loads together

Each load passed alone, but servers died when several ran together. Each cause was found by adding up a heap dump along the shortest paths from its roots.

| What the dump held | Cause | Fix |
|---|---|---|
| 84,374 `PortStream`s, of which 16,334 were served | gRPC keeps a stream until both sides have closed it, so a refusal freed nothing. Calls of unknown methods, and admin calls without a request, did the same. | `StreamQuota` counts every HTTP/2 stream. Past a bound, a connection is not read until its unserved ones are reset. |
| 44 answers to `describe` in the making, and 30 MB of expressions that no region used | Only the number of admin calls was limited, and the cache of expressions had 40 MB whatever the heap. | `ReadingRoom`. The caches of expressions and definitions are soft. |
| A deadlock check of 58 MB, beside 60 MB of streams and 100 MB of connectors and items | The limits were separate fractions of the heap, and added up to over twice its size. | `Commons`: clients, questions and deploys share what connectors and shards leave. |
| Found steps that waited for room in rounds | Each connector could keep one of any size, and a search gave up its shelf before the engine had its result. | A shard keeps one step's worth, and drops the rest. The shelf is kept until the engine has the result. |
| 150 MB of steps that had fired | A region that queued for its next search kept the patience of its last search aside, and through it that search's step. | A search lets go of it. |
| A plan of 300,000 nodes | Checking was weighed by ports and channels only. | Nodes count. |

These were found by reading, or by the soak's own calls failing:

| What had no bound | Fix |
|---|---|
| Rejections that wait for a commit | Past 65,536 the shard takes no input until the commit. |
| The decoder's room for an HTTP connection's longest headers, and its pipelined requests | Such a connection counts as several (`Bulk`). |
| Requests that stall halfway, which kept all other clients from connecting | They make way like idle connections. |
| The catalog's row for each undeployed name | It counts with the connectors, so deploys are refused before it fills a heap. |
| The catalog leader's note of each name that a call has mentioned | It keeps 4,096, and treats calls from before a dropped one as overtaken. |

**Tests.** `ConnectionStreamsTest`, `CommonsTest`, `ReadingRoomTest`, `BulkTest`, `ArrivalsTest`; `JobsTest.aJobKeepsItsShelf…`; `MemoryTest.largeStepsThatFind…`; `EffortTest`; `EngineHostTest.anEngineTakesNoMore…`; `FootprintTest`: `nodesWithout…`, `theRecordsOf…`.
The soak has two more loads, and `--late`, since the hoarders kept the other loads from getting in.

**Wrong guess.** The refused streams were thought to wait for their refusals to be written. Those had been written.

**Not chosen.** Admitting by the heap's measured use needs a full collection to tell garbage from data. Smaller fixed fractions would have lowered limits that ordinary uses reach one at a time.
Deleting old names' rows would break deltas and restores, which rely on rows staying.

**Cost.** A large deploy can be turned away while clients fill a server, and clients get a quarter of their limits while a deploy fills it. Large questions take turns. Undeployed names use up room for connectors.

**What is not reserved.** The sum is still no proof. Connectors can grow after clients have taken the shared half, and the assured quarters, one large evaluation and steps under way lie outside it.

## How much is live (open)

Most of what the soak prints is garbage. After full collections the fullest server held 140 to 190 MB, but for 4 s up to 239. In a second run, which logged a histogram at each full collection and shared its cores with
a test suite, that server died. It held two connectors' compiled patterns (85 MB), a deadlock check (about 70 MB) and 78 MB of byte arrays.

**Fixed.** The catalog's leader reserved no room for the expressions that its trial start holds, though the server that checked the deploy had. No test shows this alone.

**Fixed.** A deploy overlooked clients that held up to a tenth of the heap, even beside full shards. They now count like its request, for up to four times what the shards hold (`CommonsTest.aDeployIsNotChecked…HaveFilled`).
So beside such shards, the largest deploy is smaller by what those clients hold.

**Open.** That was not enough to be sure. No server died in three more runs, one of them with `--late`, but full collections left up to 242, 234 and 224 MB of the 256. What filled the heap then was not determined.
So the soak of all loads is `manual` in `cases.txt`, and only its smaller mixes are `fixed`. Beside [what is not reserved](#the-loads-together), the shards can grow while a deploy has borrowed their room.
`CommonsTest.aDeployIsNotChecked…MayStillFill` shows that, and is expected to fail. Without the loan, or with a smaller one, [a lone deploy](bugs/lone-deploy-waits-for-itself.md) within the stated limits is refused.
