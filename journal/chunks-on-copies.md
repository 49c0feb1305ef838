# Chunks on copies

The manual has [today's rules](../docs/internals/backlogs.md#on-the-copies). This page has the reasons.

## The problem

[Backlogs](backlogs-on-disk.md) put most of a shard's state into files that snapshots only list. A copy can now have the whole log and the latest snapshot,
and still lack gigabytes. It can also have files that nothing lists. Catch-up, repair, moves and backups each need to get files, and sweeping must never take one that is needed.

## What was chosen

Only the chosen options were built. The others were judged by reasoning.

| Matter | Rejected | Chosen |
|---|---|---|
| When to fetch | After the fetched snapshot counts, as 0.4.0 did. The group had its third log back sooner, but [one lost disk could lose items](bugs/snapshot-drops-second-copy.md). | [Before](chunks-before-snapshots.md). A copy also fetches whatever its state lists and its disk lacks. |
| Moves | Leased pins on the target, before anything is logged. A restart loses the pins, and a lease is a guess at how long a move takes. | The same rule. The target lists the chunks, and the source goes on listing them until the target has them. Only a backup's capture needs a pin. |
| A snapshot while a chunk is missing | Refusing it, as the core did. One chunk that is lost everywhere would make the log grow for ever. | It saves what the log could still rebuild, and goes ahead. |
| A slow follower | Blocking in `save`, which runs on the server's loop. | The applier hands over no more records while eight chunks are unwritten. They wait in the log. |
| A failed write | Keeping the items until the next snapshot. | The copy restarts, as for a failed write to the log, and applies the record again. |
| What a sweep keeps | Only what the live state lists. That is enough for Raft, but `recover` may go back to a copy's snapshot. | That and the saved snapshot's list. So freeing space takes a snapshot, which `Compaction` asks for every 10 to 40 s. |
| Where the files lie | Beside `data`. Records that are set aside would lose their chunks to the next sweep. | In `data`. After mere damage they are taken back from `damaged`, unless an operator has forced the members. |

Being behind has three effects: `/readyz` says 503 after a start, the lead is not handed to the copy, and the copies that it replaces keep their files.
A chunk that every other copy lacks too does not count for those, or one lost file would take all three servers out of a load balancer.

## Traps

- A snapshot in the middle of a replay must not sweep. A later record may list a chunk that a move brought, and that the log cannot rebuild.
- Only a leader may call a chunk lost. A follower that lags lists chunks that the others have rightly deleted.
- The first server to offer a chunk may find its own file damaged when it reads it.
- Opening the store adds a few disk calls, which shifted the random faults of `StorageFaultsTest`. One seed then found an old bug. A log was cut and that
  fsync failed. The next start rewrote the page at the cut, that fsync failed too, and the power went. The page was saved and the cut was not, so the entries
  beyond passed for proof of damage. Nothing was lost, but a lone copy would have stopped. The cut is now saved first.

## Measured

Three servers with 256 MB heaps and the client shared four cores of a busy machine. Items are 10 KB, in one buffer.
The command is `faults/saved/backlog_outlives_kills.py --megabytes 10000`, the first time with `--wipe`.

| | No backlog | 10 GB, in 9,520 chunks |
|---|---|---|
| A put through a failover | 0.10 s | 0.12 s |
| A put through kill -9 and restart of all three | 8.9 s | 4.9 s |
| The same two, while other test clusters ran on those cores | 0.16 and 5.9 s | 0.11 and 10.6 s |
| A wiped copy, killed after 1,907 chunks, until it is ready | | 63 s, which is the pace of 128 MiB/s |

The machine's other load moves a restart more than the backlog does. In a quieter minute it took 3.5 s with none, and 3.3 to 4.3 s with 0.5 to 1.2 GB.
The page cache was warm. A restart reads no chunk, but up to 300 MiB of log.
