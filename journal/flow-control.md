# Flow control

## The problem

After a stop of 3 s, cut connectors completed a fraction of their rate while the others caught up. `Flight` had halved their writers' limits to 910 puts for a delay that others caused, and 910 puts in 200 ms are 4,550 a second.

Unless a row says otherwise, figures are of `quarter` on six servers that share nine cores with the load and the proxy, on a machine that other work kept busy. Designs were switched within one run.
Such runs drift by a fifth as the code warms and the machine's other load changes, so **small differences show nothing**. Every run that reached its report had no violation; three were cut off before it.

| At 240,000 | Calm | Catching up |
|---|--:|--:|
| A shard's commit, ms | 9 to 16 | 48 to 133 |
| Uncommitted on a shard, MB | 0.2 to 0.5 | 1 to 5 |
| A task's wait for the loop, ms | Under 1 | 1 to 7 |
| A vote, ms | 15 to 22 | 50 to 250 |

So the shared queue is the log, and not the loop. Part of it was [sockets that were read too rarely](waits-between-servers.md). With those mended, the hottest `clearance` still fell to 4,300 of its 20,000 a second.

## The shard's side

| Design | Result |
|---|---|
| None: uncut writers give way at 15 or 25 ms, and cut ones at 100 or 150 | Caught up after 7 and 6 s, against 10 and 6. The hottest `manifest` starved instead, at 10,000 of 29,000, and a tight limit in the client would also answer to the client's own stalls. |
| A window of what committed within the last target | Commits took 17 to 44 ms. But a cut stream comes in bursts, and this window forgets between them: it held the hottest `clearance` for two thirds of the time while commits took 23. |
| [A window that remembers](attempts/log-window-holds-whole-parts.patch), of at least 512 KiB, which holds a whole part back | Commits took 22 to 52 ms. Kills on three servers cost 371 and 631 ms, against 655 and 733. It lost on a slow disk (below). It also held back decisions, and parts that lacked only time. The patch has its later target. |
| [A target that follows the commits with little ahead of them](attempts/log-window-follows-light-commits.patch) | Safe on a slow disk, in a model. But when cores are short, those commits are slow too, so the target rose and the window never closed: commits took 50 to 280 ms. |
| **The fastest commit, a window of at least 1.5 MiB, and only the planning of puts waits** | Chosen. See the last table. |

The third design ran on 32 cores, with a new cluster offered 600,000. The runs took turns, and the disk decided them:

| | Time of a write, ms | Completed, over 56 s with a kill | Caught up after |
|---|--:|--:|---|
| Without | 1.9; 5.5; 3.3 | 507,000; 474,000; 600,000 | Not; not; 55 s |
| With | 3.3; 4.6; 0.8 | 439,000; 480,000; 600,000 | Not; not; 32 s |

On a disk that syncs rarely, a commit is slow however little is ahead of it, and 512 KiB in 80 ms is only 6 MB/s. That is the likely cause of the first two, and why the least window is now three times that. It was not isolated.

**The first window.** It began at its least, and the figures here are of that. But a new leader whose log saved nothing then never reached the 8 MiB at which its host stops taking input, which `EngineHostTest` showed.
It now begins at 8 MiB, which was not measured. A log that stalls after the window has shrunk still lets puts gather at the ports, up to the limits that hold for a slow reader.

**Shares.** With equal shares the small backlogs end first, and the hottest connector, which has the least headroom, finishes alone. Shares in proportion to the queue at the port would never correct themselves, since `Flight` sizes that queue by the rate.
So a grant follows the square root. At 220,000 the slowest 1% then waited 3.7 s at most, and with equal shares 3.8: **no gain was shown**.

**A race that this exposed.** A round was allowed to defer its share if the coordinator had room for copies when the round *closed*. A decision later in the same turn could use that room up, and the reader then logged 8 MB in full. The room is now judged when the round opens.

## The writer's side

A response says how far steps have taken up the writer's puts. The share beyond that, times the round trip, is their wait for a step.

| Rule | Result |
|---|---|
| Only that wait counts, up to 50 or 100 ms | No writer starved. But limits doubled just after a stop, and servers held 10,000 to 25,000 puts for each hot writer. With the fourth design above, the slowest 1% waited 4.0 to 4.7 s, against 3.8 and 3.9 with neither. |
| **The old rule, but a late writer whose puts do not wait for steps grows by a quarter** | Chosen. It differs from the old rule only where that starved a writer. |

**Wrong guess:** that a larger queue at the port is harmless once it is not shared. Collections and snapshots pay for it.

Python and TypeScript were read and not measured. Their windows never shrink, so they cannot starve in this way, and the shard's side applies to them as to any client. Their whole window waits at the port, within the pool `requests`.

## What each gains

At 260,000 with a stop every 12 s, which is a lasting overload. Each row is one period of the run's second half. Rates are means over 9 s that include a part of the stop.

| | Completed | Of that, `clearance` | Commits in two sampled seconds, ms | `clearance` writers near the least limit, among the busiest dozen |
|---|--:|--:|--:|---|
| Neither | 292,000 | 50,000 | 40 to 50 | Three in each second |
| The writer's side alone, for cut connectors | 282,000 | 66,000 | 54 to 99 | None seen |
| Both | 287,000 | 53,000 | 43 to 57 | None seen; the lowest had 1,500 |
| Both, with a least window of 768 KiB | 289,000 | 65,000 | 41 to 61 | None seen |

So the writer's side ends the starving, and the shard's side keeps that from lengthening the commits. Throughput is unchanged.

## What stands in the way

- **Catching up is bound by capacity.** Whoever goes first, the backlog ends after its size divided by the spare rate. On 32 cores that rate follows the disk and the compilers.
- **Commits of a full shard take three to four times as long as calm ones.** A tighter window gives less, and risks throughput on a slow disk.
- **The window shares bytes, and not the thread.** A part with costly steps still gets only an equal slice of time.
- **No server knows a writer's backlog.** Its caller holds that, so the puts at the port stand in for it.
