# Release 0.4.0 on separate machines

**Questions.** One machine holds Quaymark at 450,000 and is then limited by its one disk, so it cannot say whether 600,000 is in reach.
[The last run on 80 machines](runs-on-small-machines.md) failed on feeds that lapsed, and two fixes for that have run only on a simulated uplink.

1. Do 80 two-core machines now hold 400,000 and 600,000, and if not, which machine gives out and why?
2. Do the same machines hold `tenfold`, fail over in time, and come back from a power cut? Only real machines can lose unsynced writes.
3. What do 12 of them hold, and can 1,000 servers that each lead a shard run on the 80?

One cluster of 80 answers all three.

It did not answer the last: 13 idle servers fill a two-core machine. **A second cluster** of 80 eight-core machines asks whether anything but processor time stops 1,000 shards.
**A third**, like the first, asks whether the fixes to the balancer, the restart and the engine's thread are enough.

All runs had three sites, TLS and default settings, and none that was checked had a violation. Load came from 18 machines. Times are in ms.
[The manual](../docs/real-machines.md) has the last run of each kind.

## Quaymark

| Commit | Offered | Warm-up, measured (s) | p99 | Worst client's p99 | What happened |
|---|---|---|---|---|---|
| 25f353e | 400,000 | 60, 40 | 4,489 | 6,357 | New servers. The hottest `clearance` was 8 s behind after the warm-up, and caught up 30 s later. |
| | 600,000 | 50, 60 | 70 | 113 | Held |
| | 600,000 | 60, 600 | 77 | 3,490 | The hottest `dispatch` [stayed on a slowed machine](balancing.md#a-large-part-on-a-slowed-machine). |
| | 800,000 | 60, 60 | 5,243 | 12,452 | The load began 25 s late by mistake. It cleared that backlog at about 900,000, and the median load machine's p99 was then 66. |
| | 1,000,000 | 60, 40 | 21,758 | 23,069 | 973,000 completed. Only the hottest `manifest` and `clearance` kept falling behind. |
| 53a8423 | 600,000 | 120, 600 | 88 | 153 | Held, on other machines, with the balancer's fix. It made 75 moves meanwhile. |
| | 700,000 | 70, 60 | 35,914 | 39,322 | The hottest `manifest` passed about 50,000, and the hottest `clearance` 24,000. |

At 600,000 the mean server took 0.47 of a core, and its machine 1.06. At a million they took 0.54 and 1.21, so the cost is mostly for each message and not for each put.

**What gives out is the hottest `manifest`'s uplink**, at about 60,000 puts a second: that connector's share of 690,000. Its leader then sent 74 MB/s, with over a megabyte queued for each follower and 1% sent again.
Its followers fed the readers, so two copies of each item are the least that it can send. In the run at 800,000 another machine passed 70,000, so the limit differs by machine.

**Wrong guess, for the second time:** that a `clearance` which stuck at 28,000, with no thread over 45%, was held back by its buffer of 1,024 places. Six ran alone at once, offered 70,000 each.
Three with 1,024 places passed 33,000 to 76,000 in the sampled seconds after the ramp, and three with 65,536 passed 35,000 to 68,000. The stuck one's load machine was losing 0.9 of a core to its host; that it was the cause is not shown.

## Twelve machines

Six clusters of twelve ran at once at 60,000, with 60 s of warm-up and 50 measured. Each figure is one cluster's p99, and clusters differ by as much as the options do.

| Option | p99 |
|---|---|
| As it was | 132, 118 |
| An engine never gets a thread of its own | 142, 110, 103 |
| That, and writers gather for twice as long | 107, 114, 113 |
| That, with a longest gap of 16 ms instead of 10 | 102 |

An engine left the loop once it worked 30% of the time, and waiting for a core counted as work. Where the tunnels take the other core, a second thread only adds hand-overs. Only processor time counts now.
The longer waits were not kept, since they gained nothing that these runs can see. A machine handles 7,500 packets a second for its 100 clients, and its tunnels take more than its server.
At 90,000 and 120,000 (d02ddbf) all completed by the end, and the median second's p99 was about 170 and 210.

The two clocks were then compared on six more clusters, after 80 s of warm-up. Each then ran `hot-cut` alone, offered 80,000 for 30 s.

| An engine's share is of | Quaymark's p99 | `hot-cut` completed, in thousands |
|---|---|---|
| Elapsed time | 141, 122, 108 | 44, 57, 52 |
| Processor time (kept) | 124, 96, 116 | 52, 33, 46 |

So it may trade a hot connector's rate for the tail of many small ones; both differences are within the clusters' own. The run with the clusters swapped was lost: they were given back after a fetch that had failed.
Processor time stays because that build held 600,000 for 10 minutes.

Five of the first 18 runs did not start. Where the cause was read, one process's deploy was overtaken by another's identical one, and `bench` gave up. It now asks again.

## `tenfold`

| Commit | Warm-up, measured (s) | The median load machine's p99, late in the run | Moves |
|---|---|---|---|
| d02ddbf | 50, 130; not checked | 160 to 215 | 800 |
| 53a8423, with [cheaper idle parts and clients](crowds.md) | 90, 240 | 125 to 176 | 692 |

A machine handles 9,000 packets a second for its 150 clients, against 4,200 under Quaymark at twice the rate. Most clients put or take under 50 items a second, so longer gathering has little to gather.

## Failovers

| Longest wait: hottest uncut, cut | kill -9 | Cut off | Takes its shard back after a restart |
|---|---|---|---|
| 25f353e, after 20 minutes of load | 253, 336 | 545, 729 | 350, 268 |
| 53a8423, on other machines, beside backlogs | 377, 416 | 647, 1,958 | 469, 979 |

The second is worse throughout. The build, the machines and the load all differ, so it is not known which is the cause.

## A power cut

At d02ddbf the last shard had a leader 11 s after the start. In a profile of the first 9 s, the compiler took 4.2 s of the two cores, and reading the logs 1.8, over half of it in touching fresh memory for entries that a snapshot covers.
The made-up requests that warm a server ran meanwhile. They now wait, and covered entries share one buffer. With both, the first shards led 1 s sooner, and the last 2 s later, on other machines with longer logs. **No gain is shown.**

## A thousand shards

| Machines | Result |
|---|---|
| 80 with two cores | Not healthy after 4 minutes. Each server took a tenth of a core, and the catalog's leader lost 6,400 connections. |
| 80 with eight cores | Healthy after 52 s. Deploying Quaymark took 150 s, and then it held 60,000. |

Each deploy took a second of the catalog's leader. By reading, the check of memory summed all shards for each server; it is linear now, and was not timed again.

## A thousand shards with 0.6.0

**Question.** The catalog now travels as deltas, and a deploy no longer costs in proportion to the cluster. No more than 160 servers have run that. Do 1,000 still form a cluster, hold Quaymark and ride out a dead machine,
and what became of the 150 s for deploying? It takes the same 80 eight-core machines, since smaller ones cannot run that many servers.

**They do.** At c7cc61b0 the cluster was healthy 69 s after its servers were started, and Quaymark was deployed in 10 to 13 s. At 60,000 for 80 s the p50 was 22 and the p99 97, with no violation.
The machine of the hottest `manifest` was killed 25 s in, and the longest wait then was about 800. The rate was not held, since the worst client's p99 was 549.
The longest wait of all, 1,114, came 40 s later, when another machine's disk and links stalled and its servers gave up their leads. Release 0.4.0 had a p99 of 58, on other hosts and with three times the load machines.

## Release 0.6.0 on 80 machines

**Question.** The manual's held rate and its power cut are from 0.4.0. What does this release hold for ten minutes, with and without partitions, now that files are written over and ballots end with their step? And what do faults cost it?
