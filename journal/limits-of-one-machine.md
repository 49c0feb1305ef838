# What limits Quaymark on one machine

**Problem.** Quaymark stopped near 300,000 puts a second with a third of the machine idle, and some seconds had a p99 of 200 to 550 ms with no visible cause.
[Runs of steps](runs-of-steps.md) and [paying for each batch](pay-per-batch.md) cut the work. This page has what the whole system did as they arrived.

Figures are from `benchmarks/cost` on a 32-core virtual machine that ran nothing else, one run of 15 to 30 s each. Rates are in thousands, and times in ms.

## The spikes were one engine, not the disk

| At 300, one seed | p99 | The busiest engines, % | Cores idle |
|---|---|---|---|
| 0fa80a6; 0.8 cores stolen by the host | 10,027 | 88, 69, 61 | 9 |
| With its heaps touched at start | 303 | 91, 75, 63 | 8 |
| With its data in memory | 58 | 80, 78, 77 | 9 |

In the spikes a write took 0.4 ms, as in any other second, and one engine ran for 86 to 92% of the time. The balancer should have relieved it, but judged engines by an estimate that was a third of their time.
It now uses the measured time. That was not timed alone: with the first runs of steps, the busiest engines were at 62, 53 and 47%. The run in memory happened to be evenly placed, so it does not show what the disk costs.

The other cause is the host. Seconds in which it took 3 to 11 cores had a p99 near 100 in workloads that otherwise had 30. The report now shows the stolen cores and the disk for each spike.

**Wrong guess:** that 1.4 KB of each put's writes were unexplained. The kernel's count for a process was 3.8 to 4.3 KB, probably since it counts whole folios. The device got 2.85 KB, of which records explain 2.4.

## As the changes arrived

| Commit | New | Offered | p99 | Servers, µs a put | Engines | Allocated, KB | Disk, GB/s |
|---|---|---|---|---|---|---|---|
| 0fa80a6 | | 300 | 303 | 54.5 | 18.6 | 13.7 | 0.85 |
| 8598fbf | Uncut runs, no parser, the balancer; 1.4 cores stolen | 300 | 114 | 45.9 | 13.4 | 10.2 | 0.80 |
| | 5.9 cores stolen | 380 | 29,229 | | | | 0.94 |
| b723b07 | Ranges of requests, and of outcomes | 400 | 77 | 37.7 | 11.3 | 9.7 | 1.05 |
| | Twelve client threads in place of eight | 400 | 69 | 37.7 | 11.2 | 9.7 | 1.05 |
| After 57edca1 | Runs in rounds | 520 | 85 | 29.8 | 8.2 | 8.3 | 1.33 |
| d7d7f5b | | 600 | 12,911 | 28.2 | 8.0 | 8.2 | 1.67 |
| 60941f2 | 60 s each, with 1.2, 0.1 and 1.5 cores stolen | 500 | 122, 83, 799 | 28 to 32 | 7.7 to 9.0 | 8.0 | 1.29 |

Batches grow with the rate, so part of each fall in cost is the higher rate's. **At 600 the disk is the limit**: 586 completed, a write took 3.2 ms, and 5.7 cores were idle.

## One hot connector

| Commit | Case | Offered | Completed | p99 | Limit |
|---|---|---|---|---|---|
| 0fa80a6 | `hot` | 200 | 178 | 4,260 | The engine |
| 8598fbf | | 300 | All | 27 | |
| b723b07, d7d7f5b | | 500 | 447, 451 | 7,176, 5,865 | Seconds at 200 with idle threads |
| 7c86d29 | | 500 | 290 | 15,139 | No thread over 47% |
| 60941f2, where a feed goes on as soon as it has room | | 400, 500 | All | 18, 40 | |
| After 57edca1 | `hot-cut` | 200 | 179 | 4,456 | No thread over 45% |
| d7d7f5b, which counts freed places for a round's time | | 200 | All | 39 | |

## Options for the disk

| Option | Result |
|---|---|
| Direct writes | In a model with 27 writers at 810 MB/s, they took 1.06 cores against 1.36, but wrote 1.51 times the bytes against 1.26. Appending had a median of 48 ms against 11. Not built. |
| Rarer snapshots | All that is not records is under a sixth of the bytes, and a longer log slows restarts. Not built. |
| A cut item once on each server | It would save 0.74 of 2.6 KB, which is enough for 600. It needs a region's shards on the same three servers. Not built yet. |

## Against 0.3.0, in turn

| Workload | 0.3.0 | Now |
|---|---|---|
| `funnel` after 15 s of warm-up, b723b07: steps a second | 67,228 | 54,479 |
| After 35 s, d7d7f5b | 66,251 | 69,471 |
| `handoff-cut` at 50, b723b07: p99 | 37 | 35 |
| `corridor` at 30, b723b07: p99 | 146 | 56 |

## One queue of 1 KB items

Three servers and the load on 12 cores held 250 with a p99 of 5. Three times Kafka's 130 is 390, and **400 was not held**. Rows are from different hosts, but for the second and third.

| Change, added up | Completed | p99 | The load's writing thread |
|---|---|---|---|
| None, three runs | 382 in the first | 2,703, 130, 189 | 89 to 92% |
| Padding is copied from a random text, and one response's answers share a turn. Not timed apart; kept. | 390 | 881 | 83% |
| The JVM's usual inlining. Not kept, since its cost to a cold load generator was not measured. | 393 | 395 | 78% |

Servers compress no item, so the padding changes nothing for them. The later host took 8 ms a commit, and no thread was full.

A turn takes at most 2 MiB and then waits for the gap, which may be that limit. [Skipping the gap for a large batch](attempts/large-batch-skips-gap.patch) was tried only on a busy machine, with round trips of 10 ms.
With 8 KB items it was level. With 16 KB items it completed 1 or 2 twice, against 10. The cause is not known, so it was not kept.
