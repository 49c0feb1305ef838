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
