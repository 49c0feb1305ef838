# Writing over old files

## The problem

Quaymark at 650,000 collapsed on some hosts, and with a history at 490,000 on all. Writes then took 11 to 40 ms, and the disk was discarding freed blocks all the time.
On that kind of disk (ext4 with `discard`, virtual), four threads wrote and synced files of 4 MiB at these rates, once each on a busy machine:

| Files | MB/s |
|---|--:|
| Written over | 2,630; 2,520 |
| Written over, and cut by 20 KB | 2,160 |
| New | 1,440; 1,220 |
| New, each in place of a deleted one | 1,000 |

## What a busy server freed

[A probe](attempts/probe-of-writes.patch) counted it, for a quarter of Quaymark on three servers that fell behind and then caught up. Figures are MB/s.

| | Log | Snapshots | Chunks |
|---|--:|--:|--:|
| Behind | 155, of which 94 in new blocks | 24, all new, and soon deleted | 6, likewise |
| Caught up | 163, of which 5 | 6, likewise | 0 |

**Wrong guess:** that a hiccup makes backlogs spill to chunks. The items in flight make snapshots large, up to a quarter of the log. The log between two then grows, and was cut back all at once by the thread that commits.
**Another:** that the disk was still discarding the run before. That file system has no journal, so it discards within each delete.

## What was chosen

| Files | Rule | Why stale bytes are never read |
|---|---|---|
| Snapshots | The one before the latest becomes the next draft, unless somebody has it open. | It loses its name durably first, and the draft is cut to its length before it counts. |
| Chunks | A swept file becomes a draft. A put takes the largest that it would fill. | The folder is synced first. Files that an earlier run wrote, that another copy shares or could have linked while they were put again, or that are being read without their hash, are deleted as before. |
| Segments | They were reused already. Only those that have gone unneeded for 10 s are deleted, an eighth at a time. | Salts, as [before](log-store.md). |

Spare chunks hold no more than was put in the last 20 to 30 s, so a drained backlog's space returns as it did. All spares go as soon as space is short. They have the names of drafts, which every release deletes at its start.

Taking the spare of the nearest size was built first. In the same run it freed blocks 1,309 times, against 773.

## What it gained, and what still limits the disk

All runs were on 32 cores, once each, and the old and new code did not take turns. **No gain in any rate has been shown.** The probe shows only that less is freed: for `hot-keyed` at 900,000, 3 to 32 MB/s of about 100 in snapshots, and nothing of the log.
On the same day the old code ran Quaymark at 650,000 three times on another host without a collapse, so whether the new rides one out is not known.

**A third wrong guess** was that discards are the cause of the collapse. With a history the cluster was already behind at 600 MB/s, before anything had been freed. Discards are probably slow because they wait in the same queue.

| Quaymark with a history of 30 s, at 490,000 | Completed | Disk, MB/s | A write, ms |
|---|--:|--:|--:|
| New files, three runs on another host | 117,000 to 131,000 | 420 to 465 | 37 to 40 |
| Files written over | 126,000 | 521 | 33 |
| And [past the page cache](attempts/direct-writes-over-spares.patch) | 101,000 | 449 | 49 |

That virtual disk slows as the set of written blocks grows, whether or not they are new. With no server, `benchmarks/disk` wrote 2,900 to 3,000 MB/s round and round over 2 GB, and 1,600 to 2,000 over 9 GB. The likely cause is its host's cache.
The size of the logs has the same effect:

| `hot-keyed` at 900,000, for 30 s: a snapshot after | Completed | p99, ms | Disk, MB/s | A write, ms |
|---|--:|--:|--:|--:|
| 64 MiB | All | 71 | 1,514 | 1.8 |
| **128 MiB, the default**; in two sittings | All; 896,000 | 483; 848 | 1,511; 1,526 | 1.9; 4.5 |
| 320 MiB | 456,000 | 20,840 | 769 | 10.3 |

The default stays. One run is little evidence, and 64 MiB would halve the log from which a follower that lags can catch up. The spacing is `ReplicationOptions.DEFAULT`.
This suggests the loop behind Quaymark's collapses: large snapshots lengthen the logs, which slows such a disk further. A server that is behind still writes up to a quarter more for each put, in snapshots.

## Writing each byte once

A chunk could point into the segments that hold its items. That was not built. A leader writes a chunk before its items are in the log, one long history would pin the segments of its whole shard, and one damaged segment would cost many chunks.
It would halve the writes, but not the 23 GB that three copies of that history keep.
