# Batching before the machine is full

## The problem

On two-core machines Quaymark completed 60,000 puts a second but did not hold it: the p99 was 243 ms on 17 machines and 109 on 40.
More load hardly changed the processor time, and less load hardly changed the wait.

On 19 machines, a plain TCP echo beside the load had medians of 2 to 5 ms where the p99 was 17 to 35, a 1 ms sleep sometimes took 14, and
shards' mean commit times ran from 7 to 40 ms. The machines were about 20% idle and lost up to a third of a core to their hosts. So the
servers batched only as much as saturation forced on them. They sat at the edge, where every message queues for a core.

## Options

Settings were switched every 8 s within one run at 60,000 on the 19 machines, twice round or more, so that all met the same seed and
the same warmth. The p99 is the median of the load generators' one-second figures. Idle is in percent of one core, of 200.

| Change, alone | p50 | p99 | Idle |
|---|---|---|---|
| None (902d4ae) | 41 | 130 | 41 |
| The slower follower's records wait 15 ms | 43 | 129 | 42 |
| Fewer TCP acknowledgements between servers | 46 | 131 | 38 |
| Records up to 10 ms apart | 43 | 134 | 46 |
| Requests up to 20 ms apart | 43 | 120 | 45 |
| Requests at most 3 ms apart | 42 | 156 | 40 |
| Readers' answers wait up to 50 ms | 40 | 122 | 43 |

**The wrong guess** was that one of these would be the bottleneck. Whatever one saves, the others use up by making smaller batches.
Together they are different. This is the next run:

| Changes, added up | p50 | p99 | Idle |
|---|---|---|---|
| None | 40 | 113 | 42 |
| Readers wait 60 ms; fewer acknowledgements | 38 | 104 | 43 |
| And the follower waits 25 ms, and requests 15 | 37 | 88 | 54 |
| And records 10 | 36 | 81 | 73 |
| And no frames between records | 35 | 92 | 81 |

Waiting longer at every stage made even the median shorter. In a third run, the set of the fourth row had a p99 of 82. It was 84 without the
trick for acknowledgements, which was dropped, and 88 without the follower's wait. Longer waits gave 84 to 86.

## Choice

The same waits would only slow a machine that has cores to spare, and closed loops most of all. So they follow a gauge, `Pressure` (e2626b8).

- Commit time, the earlier signal, cannot tell distance from a shortage, and rises only once the queues are there.
- The share of busy cores is wrong too: 60% is tight on 2 cores and roomy on 32. The gauge divides the idle cores by the square root of all
  of them, which is how waiting scales in a queue with many servers. Its two thresholds were chosen so that the runs above are at full pressure.
- Clients cannot see the server's machine, so responses carry advice. Only the Java client follows it.

On 37 machines the first run then held 60,000 with a p99 of 74 ms. The gauge reads the whole machine, or its container. A server that
is only pinned to a few cores of a large machine does not feel it.

## Two changes that came first

On one quiet 32-core machine at 120,000, with switches on 7cebc27. Each cell has three runs, and in the first of each the host was short of processor time.

| | p99 | TCP segments in the last two runs, millions |
|---|---|---|
| Before | 2,982, 99, 81 | 4.8, 5.5 |
| Frames pass between records | 124, 78, 82 | 5.4, 5.5 |
| And readers' answers wait 20 ms (kept) | 87, 75, 75 | 4.8, 4.9 |
| And the follower waits 15 ms | 88, 77, 75 | 4.6, 4.7 |
