# Backlogs on disk

**Not in the product yet.** The core is in [attempts/backlogs.patch](attempts/backlogs.patch): `git apply --3way` it. It can land by itself, because servers
seal nothing until their `Host.chunks()` is wired.

## The problem

Every item of a buffer is in every copy's heap. With one subscriber down and 5,000 events of 1 KB a second, puts stopped after 17 s and 83 MB. Each snapshot
and takeover also visits every item: 203 ms for 1.98 million, against 5 ms for none.

## The design

A long buffer is a loose head, immutable chunk files, and a loose tail. *Loose* items are in every copy's heap and in snapshots, as all are today.

1. The leader's `Pager` gives 1 MiB of the tail to its host. A worker encodes, hashes and saves it.
2. The answer is an input, and the leader logs `Seal(end, first, chunk)`. Each other copy writes the same file from its own memory.
3. A snapshot lists a chunk as `AppendChunk(end, chunk, skip, count)`, and first syncs all that it lists. Moves and changes use the same effect.
4. Only the leader reads ahead. No effect needs a chunk's items, so followers and recovery only advance an index.

Only the chosen options were built. The others were judged by reading and arithmetic.

| Matter | Rejected | Chosen |
|---|---|---|
| Where items go | `Spill` keeps 110 bytes of heap an item, and reads on the engine's thread. In the Raft log, one slow queue would force compaction. | Chunk files. |
| Size | 8 MiB: two loaded chunks for each of 20 buffers are 320 MB. | 1 MiB **of heap**, so a chunk of tiny items costs no more to load. 10 GB are about 10,000 files. |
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
| A take is refused for its timeout, so `take --follow --timeout` stops early. | `Timeouts` waits while the region awaits the disk. After its grace, the outcome is unknown. |
| The loaded item counts as a partner that came too late, and loses its turn. | `Pager` backdates the lane. |
| A seal takes away items that rounds or offers have. | Those stay loaded. |

## The seams

| Type | Job |
|---|---|
| `engine.ChunkIo`, from `Host.chunks()` | The engine's writes and reads, answered as inputs. `headBytes()` and `chunkBytes()` are the memory plan's two knobs. |
| `engine.ChunkSink`, given to `CommittedState` | `save` at each committed seal, and `sync` before a snapshot is written. |
| `ShardState.chunks()`, `ShardState.Snapshot.chunks()` | What is listed, for sweeps, catch-up and backups. |
| `replication.storage.ChunkStore` | Bytes only, over `Disk`: `put`, `read`, `missing`, `sync`, `renew`, `mark` and `sweep`. |
| `cluster.shard.CopyChunks` | Both of the engine's interfaces over a `ChunkStore`. Only its test makes one so far. |

The patch also has `Items`, `Segment`, `ChunkFormat` and the tags 41 and 42 of record format 5. Both halves of a split buffer seal and read ahead.
`BUFFER_BYTES` counts only loose items. Half of the simulator's seeds seal chunks of one or two items, on a disk that takes up to 100 ms and fails one call in ten.
That takes one more split of the world's random source, so each seed now plays another run.

## What was run

The patch compiles with the lints. These pass with it:

- The new `ItemsTest`, `ChunkStoreTest`, `CopyChunksTest` and `BacklogTest`. With the first and third rules above removed, five cases of `BacklogTest` fail.
  The other two rules were not removed in that way.
- All tests of `engine` and of `sim.cluster`, which include 5,000 seeds, and `ShardMachineTest`.
- `ArchitectureTest`, whose list of `Host`'s methods gains `chunks`.

No fault case or benchmark ran, so the cost to short buffers is not measured. The engine's planted bugs still apply, but were not run.

A throwaway wiring gave `ShardMachine` and `EngineHost.Services` a `CopyChunks`, with four workers and a head of 4 MiB. Three servers with 256 MB heaps and
the client shared four cores of a busy machine, so the times say little. It ran once.

| A million items of 1 KB in one `fifo` | Result |
|---|---|
| `tidelock put` | 28 s; 1,040 chunks on each server |
| Each server's live heap then, and its snapshot | 18 to 19 MB, and 5 to 6 MB |
| `tidelock up` after kill -9 of all three | 7.9 s |
| `tidelock take` | 24 s; the same bytes in the same order |

## What remains

The four pieces touch different files. A must land before servers seal. Until B lands, a move, change or backup would list chunks without carrying them.

### A. Copies: `replication`, and `Copy`, `ShardMachine`, `EngineHost` and `CopyChunks`

- Let `Storage` own a `ChunkStore` in `data/chunks`, so that it is set aside and deleted with the records. A copy's storage can be opened again, so hand it to the machine each time.
- Save each snapshot's list where replication can read it. `SnapshotFetch` must have the missing chunks before it commits the draft, and should resume.
- Sweep after each snapshot. In use are the live state, the saved snapshot, transfers, backups, and **what the engine has written that is not applied yet**.
  Force a snapshot when much is free, or an idle shard never gives space back.
- Scrub in the background, and mend with `put` from any copy. A failed read is retried, and logged, every 100 ms.
- `CopyChunks.unwritten` has no bound, and a failed write waits for the next snapshot. Slow the follower down instead. A hash that differs from the
  leader's throws on a worker, and must stop the copy. `renew` runs on the apply thread, and shares a lock with renames and deletes.

### B. Carrying chunks: `engine/move`, `engine/deploy`, `Rollout`, and the backup packages

- Shipments already have `AppendChunk`, but no file travels. A majority of the target must have each file before it logs that. Copy them before the freeze.
  A `Seal` in a move's feed needs no file, since the target has the items.
- List `Snapshot.chunks()` in a backup's manifest, and send the new ones. A restore must bring them to the copies before its last piece.
- `Stock.bytes` is heap, and needs disk beside it. `Stock.figure` is false at an unloaded head, so `Pasts` may judge a change by what is loaded.
- A change waits until writing halves are empty, which may now be gigabytes.
- `purge` (a `Restart` already drops chunks unread), `--keep`, `--drop`, and forgetting a name.

### C. Memory and disk limits: `Budget`, `Limits`, `HeapShare`, the servers' pools, metrics, `top` and the console

- The memory plan. A leader's long buffer takes its head, up to five chunks of tail if the disk keeps up, and what it has handed out. Shrink both knobs as buffers multiply.
  Loaded items count against the budget, and none is ever unloaded.
- `--max-bytes` and the disk's reserve, from `Items.bytes()`. That counts a chunk in full until its last item leaves.
- Raise `ConnectorLimits.FIFO_PLACES`, and check what computes with a capacity as an `int`.
- The oldest item's age needs a time in `Seal` and `AppendChunk`. Add it before format 5 is released.

### D. The rest of the engine: `store`, `buffer`, `port`, `negotiate` and `sim`

- Kept outcomes into chunks. Then delete `Spill`, `Overflow`, `OverflowFiles`, `Bundling` and `Value.stow`. Old snapshots that outgrow the heap must still open.
- `why` does not know of `awaitsDisk`, and `Parts.items` shows only what is loaded.
- A new leader loads the head only after it has begun. A split buffer's sealed items cross one by one, and are sealed again.
- Takes' records still carry their values. Records that only advance an index need ledgers that refer to ranges of chunks, which suits runs of steps too.
- The simulator's shards share one set of files, so it checks neither copying nor sweeping. Its buffers are short: 600 seeds sealed 647 chunks and loaded 271.
  Add long ones, and planted bugs for the four rules above.
