# Backlogs on disk

The manual has [today's rules](../docs/internals/backlogs.md). This page has the reasons.

## The problem

Every item of a buffer was in every copy's heap. With one subscriber down and 5,000 events of 1 KB a second, puts stopped after 17 s and 83 MB. Each snapshot
and takeover also visited every item: 203 ms for 1.98 million, against 5 ms for none.

## The design

A long buffer is a loose head, immutable chunk files, and a loose tail. *Loose* items are in every copy's heap and in snapshots.

1. The leader's `Pager` gives 1 to 4 MiB of the tail to its host. A worker encodes, hashes and saves it.
2. The answer is an input, and the leader logs `Seal(end, first, chunk)`. Each other copy writes the same file from its own memory.
3. A snapshot lists a chunk as `AppendChunk(end, chunk, skip, count)`, and first syncs all that it lists. Moves and changes use the same effect.
4. Only the leader reads ahead. No effect needs a chunk's items, so followers and recovery only advance an index.

Only the chosen options were built. The others were judged by reading and arithmetic.

| Matter | Rejected | Chosen |
|---|---|---|
| Where items go | `Spill` keeps 110 bytes of heap an item, and reads on the engine's thread. In the Raft log, one slow queue would force compaction. | Chunk files. |
| Size | 8 MiB: two loaded chunks for each of 20 buffers are 320 MB. | 1 MiB **of heap**, so a chunk of tiny items costs no more to load. 10 GB are about 10,000 files. It now [grows](#filling) on large heaps. |
| Who writes first | Logging first hashes on the engine's thread. The leader, which runs ahead of its log, could also need a file that nobody has written. | The leader writes, and then logs. A slow disk then holds writers back through the existing limits. |
| The head | A mere cache: a slow reader would take the first item of each range while it is written, and no seal would ever succeed. | A loose head. A range that the reader reaches anyway is given up. |
| Shape | Exactly head, chunks and tail: a change may join two buffers, which puts loose items between chunks. | A list of segments, each loose or a range of a chunk, and then the tail. A short buffer has only the tail. |
| Checksum | A CRC beside the hash. | The SHA-256 is both name and checksum. A file has no item numbers, so it outlives renumbering. |
| Fsync | At the snapshot. A failed sync may drop pages that still read back, and by then the items have left the heap. | Sync, then rename. A snapshot syncs only the folder. |

### An unloaded head is not an empty buffer

`Lane.limit()` shows only loaded items. Making `isKnown()` false seemed to be enough, but four places need a rule:

| Trap | Rule |
|---|---|
| A `prioritymerger` takes `low`. | `isKnown()` is false while `awaitsDisk()`. |
| A take is refused for its timeout, so `take --follow --timeout` stops early. | Lanes and offers say that more is coming, and a request that has a step with that end waits. The first rule delayed every refusal in the region, and none on other shards. |
| The loaded item counts as a partner that came too late, and loses its turn. | `ReadAhead` backdates the lane. |
| A seal takes away items that rounds or offers have. | Those stay loaded. |

Four patches in `sim/planted-bugs` take the first three rules out, and `BacklogTest` catches each. Two were missed at first: no case had the coordinator on another
shard than the buffer, or a rival for the same take. **Nothing catches the removal of the fourth rule.** Unloading also withdraws offers, and a hold carries its value, so it may only save work.

## Takes that only advance an index

A take's record carried its value, so draining wrote every byte to three logs again. A follower never loads a chunk, so it cannot look the item up either.
`TakeSealed(chunk, index)` lets the ledger keep that reference in place of the value. Draining items of 1 KB now writes 80 to 180 bytes for each on all three
copies together. The old way, which was not run, needs over 3,000.

- The leader's ledger keeps the reference too, so that all copies seal the same bytes later. It counts the chunk's mean item size, since the answer holds the item until it is sent.
- It is made only within the step that takes the item. A mark on the `Value` would be simpler, but the item may rest in another buffer until its chunk is gone.
- A feed ends at such a take, and the leader serves the reader. Steps across a cut, and from one buffer into another, still log their values.
- **Not built:** the same for loose items, which would shorten the log of short buffers. Such a record could be read only beside a store.

## Kept outcomes

| Option | Verdict |
|---|---|
| Only the takes' values go to chunks. | Conflicts need no read. But 24 bytes stay for each outcome, which is 400 MB for 1,000 clients with 16,384 each. |
| A record of `Use`s as one item, as 0.3's bundles were. | A record shares values by identity, which differs between copies, so their hashes would differ. |
| **The values as items, and one more item with all the rest** (`OutcomeFormat`). | Built. One bit stays for each outcome. Each copy turns an old bundle into such a chunk as it reads it. |

Sealing by size alone would write the whole window of a healthy reader again. So a ledger is sealed only once its `done` has stood still for 100 ms.

The limit on kept takes had a second job: it bounded the answers that wait for a slow client, since those share their values with the ledger. Sealing would lift that bound, and
one recall could load 65,536 large items. So nothing is sealed or read for a congested client. `Repeats` also keeps later answers from overtaking those that wait for a read.

### Spill stays

The plan was to delete it. But a server whose heap is smaller than the one that wrote its log must hold what it cannot refuse, and cells and saved puts cannot be chunks:
[that case](bugs/saved-puts-crash-smaller-heap.md) would have come back. Chunks that only one copy has could not be mended from another, either. So `Spill` remains for that, for
overfull snapshots of earlier releases, and for the packed outcomes of small parts that have ended. Those reads still block a loop. `Bundling` is gone.

A second attempt removed one of its uses. A leader now asks its followers for their heaps, and goes by the smallest (`small_follower_of_large_leader`). For a log that a larger heap
has already written, no replacement was found. None of these was kept:

| In place of `Spill` | Why not |
|---|---|
| The copy seals the excess by itself. | Later records refer to those items as loose, and copies would list different chunks. |
| A limit on loose state that every heap can hold. | It is 36 MB, so a large server with a thousand buffers would seal tiny chunks. |
| The part sleeps, or the server does not start. | Its items can be taken today. |
| A light part is sealed after its undeploy, and packed only then. This one was written. | By reading, the packing could fall between the two exports of a later deploy, which would lose its clients' generations. |

On a heap that has shrunk, the next leader seals buffers and kept takes, and its workers do those reads. Cells, saved puts and packed outcomes stay spilled, and are read on the shard's thread.

### The lists still grow

A chunk costs about 400 bytes of heap, so a shard on 256 MB heaps holds its writers back near 30 GB. By the same arithmetic that is 600 GB with 1.2 GB heaps, whose chunks have 4 MiB.
Lists that are themselves chunks would end that. But sweeping, repair, scrubbing, moves and backups each keep all names in memory, and would have to stream them.
A sweep would also have to stop while any list is unreadable. That was not built.

## Ages

A time in each `Seal` would date only sealed items, and a time in each put would cost every put. `AgeWatch` instead looks at a busy buffer once a second, and logs a `Stamp`
for the items that it has seen twice. 256 stamps date a week's items to within a tenth of their age.

## Filling

Three servers with 3 GB heaps and the client shared 12 cores of a quiet machine. The first runs filled 131,000 and 144,000 items of 1 KB a second, and drained 504,000 and 467,000.
Kafka with fsync did 157,000 and 1,115,000 in that sitting. The profile was flat, with 7% in SHA-256, and only 3.4 cores were busy. The first guesses were the cost of fresh
page cache and too narrow a window. Each variant ran once:

| Variant | Fill | A commit, ms | Drain |
|---|---|---|---|
| Chunks of 1 MiB | 149,000 | 33 | 385,000 |
| [`O_DIRECT`](attempts/direct-chunk-writes.patch) for chunks | 149,000 | 38 | 399,000 |
| 24 MiB uncommitted in place of 8, twice the client's window, 16 MiB read ahead | 202,000 | 36 | 436,000 |
| **Chunks of 4 MiB, 16 MiB read ahead** | 246,000 | 21 | 546,000 |
| All three, 32 MiB read ahead | 209,000 | 67 | 472,000 |
| No fsync of chunks, which is unsafe | 323,000 | 9 | 492,000 |

So the chunks' fsyncs delay the log's. Chunks now grow from 1 to 4 MiB as the backlog passes 64 MiB, where a shard has 160 MiB of heap. Each item is written six times, 6.6 KB
in all, and that disk writes about 1.7 GB a second, which allows about 260,000.

## On small heaps

`benchmarks/backlog` ran each of these once, with 256 MB heaps and everything on four cores of a busy machine. Every item came once and in order.

| Backlog | Fill | Live heap | Leader killed | All killed | Drain |
|---|---|---|---|---|---|
| 0.8 GB in one buffer | 51,000 | 14 MiB | 173 ms | 8.7 s | 87,000 |
| 10 GB in 20 | 83,000 | 45 MiB | 154 ms | 8.2 s | 165,000 |
| 100 million items of 20 bytes in one | 874,000 | 19 to 24 MiB | 338 ms | 4.6 s | 376,000 |

With 4 GB on the quiet machine, a failover took 78 ms and a full restart 3.1 s. Each chunk still costs a few hundred bytes of heap.
