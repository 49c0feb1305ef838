# Storage errors and damage

**Problem.** Three outside checks broke 080e06c, all at the moment when a copy opens its files.

| Check | Result | Cause |
|---|---|---|
| fsync fails on all three servers for 14 s; a remount follows | 157 of 170 acknowledged items lost, and "Healthy" | Linux marks the pages of a failed fsync clean and keeps them readable. The reopened log read the batch back, fsynced successfully, and built on a hole. |
| `snapshot_N.bak` beside each snapshot | 0 of 100 items, and "Healthy" | SOFAJRaft threw on the name. We took any failure to start for damage, set all data aside, and three empty copies founded the shard again. |
| A flipped bit in a snapshot's label file | Out of memory at each start | The library allocates a length that it has not checked. |

Reading the library's source showed a fourth: it closes a fetched snapshot quietly, and the fsync is in that close.

## A failed fsync

| Option | Verdict |
|---|---|
| Cut the batch off after the failure, or leave a mark | Not tried. The process can die first, and the disk that is to take the mark has just failed. |
| Stop the process | Not tried. The page cache outlives it. |
| Read past the cache (`O_DIRECT`) on opening | Not tried. It needs aligned buffers and a file system that supports it. |
| **On every opening, write again what could be unsaved, then fsync** | Chosen (c7c4549). It needs no memory of the failure. |

Little can be unsaved: the last segment's head, the last batch and the latest vote. A batch is written only after all before it is saved,
its first entry says so, and a log or vote that has failed refuses changes until it is reopened. So the cost is one batch for each
start, and nothing for each record. Snapshots and the catalog's view are written afresh under another name, and renamed only after their fsync.

This assumes that names and sizes are journalled, as on ext4 and XFS, so that a later successful sync does save them. `Disk` lists the assumptions.

## Damage

- **Only a wrong checksum or a missing part is damage.** Any other error stops the copy and changes nothing. `Files.exists` was a relative:
  it says "no" for a file that cannot be reached.
- **Snapshots left the library's store.** Its parsing of names is private, so a subclass could not mend it. The state file is unchanged; the label has a
  checksummed file of its own, and the first release's is still read.
- **The log is opened with the snapshot's index.** It skips covered damage by searching for the segment's salt. A damaged head is rebuilt from the first entry.
  A file with neither is harmless if the last readable segment is not full, since then none can follow it.
- **A copy saves a mark before it gives anything up**, and keeps it until it has caught up. The gate stays shut while no copy is both unmarked and not empty.
- **Empty folders have no mark**, so the catalog is asked whether the shard ever held a connector. A server that has not yet heard from the catalog's leader assumes so.
- **Two marked copies follow the third.** Waiting for an operator would stop a shard whose third copy nearly always has everything. Two losses are outside the promise.
- **A leader compares its parts with the catalog**, which shows a loss after `recover`, or after all copies went back to a time before a deploy.

Damage to the very last batch looked like a torn write, and was dropped without a mark, until [a later fix](bugs/last-write-damaged.md).

## Tests

`FakeDisk` has a page cache, evictions, torn pages, a journal of names and power loss, all from a seed. It implements a small interface
of our own, since a `java.nio` file system needs several times as many methods. `StorageFaultsTest` fails every call of six workloads in four ways.
Each of these changes makes it fail: no rewrite of the last batch, no rewrite of the vote, no fsync of a snapshot, no sync of its folders.

Two wrong guesses, both in tests of whole groups:

- Failing fsync on all three servers at once passed without the rewrite, so it proved nothing. The test now also fails the followers alone, and requires that no copy
  finds damage after the power cut.
- A snapshot whose rename failed was expected to be fetched again. The rename can have happened all the same, and the next opening then saves it.

## Damaged files

Each copy has a folder, `groups/shard-N`, and verifies it at every start. Only a wrong checksum or a missing part counts as damage. Any other
error, such as a permission or a failed read, stops the copy and discards nothing. Names that Tidelock would not give, such as `shard-1.bak`, are ignored.

| Damage | What happens |
|---|---|
| To log that the snapshot covers, to the head of a log file, to `data/outline`, or to a snapshot while the log is still whole | Nothing is lost. |
| To a backlog's file in `data/chunks` | These are verified when they are read, and at 8 MiB/s in the background. A bad one is fetched from another copy. |
| To the same chunk on every copy | Takes stop before it, and `status` names the file and its buffer. Put the file back on any copy, or `purge` the buffer. |
| To `vote` or `catalog.json.gz` | It is learned again. |
| To other log, its last write and its newest file included, or to the snapshot | The log is cut there, files that depend on it move to `damaged` in the copy's folder, and the copy catches up. `damaged` stays until the next such loss, and may be deleted once `status` is healthy. |
| The same on a server that holds the only copy | Nothing is changed. `status` names the file, and the shard waits for an operator. |
| Every copy is damaged, or empty although the shard held a connector | The shard waits for an operator. It never starts again empty by itself. |

`data/outline` says how far the log was saved, so that damage to the last write cannot pass for a write that was never finished. A lone copy fsyncs it with
each write. Other copies ask each other when they start.
