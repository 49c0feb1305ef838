# The regression of 0.3.0, and the cheap gains

**Problem.** On one 32-core machine, 0.2.0 held Quaymark at 240,000 puts a second and 0.3.0 did not. Nobody saw it, because the check before the release ran at half that rate.

All figures are from `benchmarks/cost` on a virtual machine with 32 cores that ran nothing else, one run each, mostly of 30 s. Rates are in thousands, and times in ms.
The host had other tenants. Every run of Quaymark whose cores waited over 70 s in all for the host's fell many seconds behind at 320 or more, whatever its code.

## The regression was in the Java client

| Quaymark at 240: servers | Load | p99 | Servers, µs a put | Load, µs a put | Load's median and longest pause |
|---|---|---|---|---|---|
| 0.2.0 | 0.2.0 | 103 | 59 | 19 | 18, 46 |
| 0.3.0 | 0.3.0 | 3,998 | 60 | 27 | 49, 119 |
| 0.2.0 | Mended | 81 | 62 | 20 | 12, 18 |
| 0.3.0 | Mended | 134 | 65 | 20 | 13, 21 |
| With loans and the step cache | Mended | 82 | 63 | 19 | 13, 23 |

0.3.0 stored each taken item in its `Call`, so that a cancelled future could give it back. A take waits for long enough to reach the old generation. The collector
takes every old object for alive, so each dead call had its item copied twice and promoted. Now only a future's call keeps its word. A bulk take is also one call
with counts, where it was a call and three hash entries for each item. The two were not timed apart. 0.3.0's servers also cost about 6% more than 0.2.0's.

## Each other change by itself

| Change | Case | Without | With |
|---|---|---|---|
| **A cache of steps** (`StepCache`) | `hot-cut`, offered 160: completed | 105 | 128 |
| **A second core** for a strand that works 30% of the time | `quarter` at 75 on three servers of two cores, no TLS: p99, and µs a put | 112, 43 | 50, 48 |
| **A young generation** of 1,600 MB in place of 256 | Quaymark at 320: p99, and the servers' pauses in 30 s | 5,341, 538 | 107, 77 |

**The cache** holds only steps that leave no choice, so it cannot change an order of service. A key of the field's value would miss on prices and weights, so the key is the field's interval among the
filters' constants. Evaluating the filters without the search's trail would need no memory, but still costs each filter. What is left of finding such a step is mostly parsing the item.

**The second core** costs two wake-ups a turn, which on machines behind tunnels were 400 µs each. So the share is three times that of larger machines. It has not run on those machines yet.

**A pause** takes about 14 ms whatever the generation's size, and a cut step meets the pauses of five servers. The heap now starts large enough for its whole young generation, and never shrinks.
The host kept the first of those runs waiting for 45 s and the second for 18, so it overstates the gain. Later runs with the large generation had 130, and on a busy host 19,661 and 21,365.

## What was not kept

| Attempt, on Quaymark at 320 | Result |
|---|---|
| A young generation of 768 MB | p99 975, from a backlog of the warm-up that was gone after 10 s. |
| The same, touched at start | p99 108: no better than the larger one untouched. It would cost each start seconds, and an idle laptop gigabytes. |
| ZGC, touched at start | p99 22,544, with 29 µs a put in the kernel against 12. Its heap is shared memory, which probably had no huge pages. |
| The JVM's usual inlining | p99 19,792. It fell 10 s behind during the warm-up. |
| The balancer weighing engines by their measured time | p99 140 against 130. The five busiest engines were at 66 to 77%, against 61 to 82%. Its estimate is a third of the true time, and it was [kept later](limits-of-one-machine.md). |

## What limited it next

At 320 to 400 the busiest engines run for 80 to 88% of the time, and their hottest connectors fall behind, while a third of the machine is idle. A put costs the engines 15 µs, and
the servers allocate 13.7 KB and write 3.8 KB for it. Of an engine's time, finding steps is 21% (7 points parse items), applying and logging their uses 21%, and rounds about 17%.
Some seconds have a p99 of 200 to 550 with no long pause, move or burst of compiling. The disk is a suspect, since it takes 1.2 GB/s of at most 1.8.

The 3.8 KB and that suspicion were [both wrong](limits-of-one-machine.md). At 240, in turn, 0.3.0 had p99s of 202 (a busy host), 103 and 175, and eda9b31 had 2,474 and 75 (both busy) and 203.
`benchmarks/backup 60000` then had a longest wait of 444 during a backup, and of 545 without one.
At 260, in turn, 0.3.0 had 12,321 (a busy host), 133 and 151, and 4bb9c7f had 88, 95 and 167.
