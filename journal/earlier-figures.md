# Figures of earlier builds on one machine

These were measured with 0.1.0, 0.2.0 and early builds of 0.4.0. [Performance](../docs/performance.md) has today's.

The machine is virtual, with 32 AMD EPYC cores, 125 GiB and one ext4 disk, on Linux 6.18 and JDK 25. Settings were the defaults,
so every answer waited for an fsync on two of three copies. **No run had a violation.**

- A rate is *held* if 99% of it completes, a put's p99 is at most 100 ms, and the [other conditions](../docs/workloads.md#the-report) are met.
- Rates are a second. Times are in ms, from when a put was due. "Three sites" means simulated round trips of 4, 10 and 12 ms.
- The host had other tenants, and speeds vary between runs.

## Targets

Unless stated, these are all the runs of 60 s at 71b03af, a build of 0.2.0, each with a new seed and a new cluster. A target asks for three runs of three.

| Workload | Servers, sites | Warm-up | Target | Result | Verdict |
|---|---|---|---|---|---|
| Quaymark | 9, three | 20 s | 240,000 held | All completed, with p99s of 145, 77 and 83 | **Held in two runs of three** |
| Quaymark with 0.4.0 (60941f2) | 9, three | 30 s | 500,000 held | All completed, with p99s of 122, 83 and 799. The host took 1.2, 0.1 and 1.5 cores. | **Held in one run of three** |
| `hot` with 0.4.0 (60941f2), once for 25 s | 3, three | 16 s | 400,000 held | p99 18, and 40 at 500,000 | Held |
| `hot-cut` with 0.4.0 (d7d7f5b), once for 15 s | 3, three | 16 s | 200,000 held | p99 39 | Held |
| Quaymark at 60,000, with five backups in one run of 0.4.0 (60941f2) | 9, three | 30 s | No put waits 400 for a backup | The longest wait during a backup was 102. Earlier builds had 126 to 444. | Met |
| `handoff` | 3, one, all on 12 cores | 25 s | 360,000 held | p99s of 40 and 37. The third run completed 350,000, with a p99 of 8,094. | **Held in two runs of three** |
| `handoff` at 300 | 3, one, all on 10 cores | 10 s | PostgreSQL's p50 | 1.53, 1.54 and 1.54. Beside it, PostgreSQL 18.6 had 1.5 twice, and 0.1.0 had 1.76. | Level, to a tenth |

| Miss | What is known |
|---|---|
| Quaymark at 500,000 | A put costs the servers 28 to 32 µs and 8 KB of allocation, and the load 12 µs, so little is left when the host takes cores. Offered 600,000 it completes 586,000, and the disk is saturated at 1.67 GB/s. |
| `handoff` at 360,000 | Over 10 of the 12 cores are busy, three of them with the load. One engine passes at most about 170,000 puts, and the hottest connector has a fifth of all. The balancer needs more than 10 s of warm-up to even the engines out. |

The other hard cases ran once each, for 5 s after 8 s of warm-up.

| Workload | Servers, sites | 0.1.0 | 71b03af |
|---|---|---|---|
| `funnel`, steps | 12, one | 55,400 | 54,900 |
| `handoff-cut` at 50,000: p99, and delivery's | 6, three | 44, 55 | 37, 69 |
| `blowup` at 40,000: p99 | 3, one, all on 10 cores | 8 | 10 |
| `corridor` at 30,000: p99 | 41, one | 57 to 67 | 71, at 84cd6c1 |

The [wide regions](../examples/wide) ran once each with builds of 0.4.0, on 12 servers at one site, for 10 to 15 s.

| Workload | Held, with its p99 | Completed under overload |
|---|---|---|
| `delta`: 4,000 writers and one reader | 75,000 (98), and later 110,000 (55) | 113,600 of 225,000 |
| `spray`: 1,000 readers in each step | 1,500 (95), and later 3,000 (51) | All of 4,500 |
| `sieve`: four in five dropped | 150,000 (95), and later 450,000 (56) | |

```sh
sites='--rtt a-b=4ms,a-c=10ms,b-c=12ms'
benchmarks/local "--servers 9 $sites" examples/quaymark/workload.yaml --rate 240000 --warmup 20s --duration 60s
taskset -c 0-11 benchmarks/local '--servers 3' examples/hard/handoff.yaml --rate 360000 --warmup 25s --duration 60s
taskset -c 0-9 benchmarks/local '--servers 3' examples/hard/handoff.yaml --rate 300 --duration 60s
benchmarks/local '--servers 12' examples/hard/funnel.yaml
benchmarks/local "--servers 6 $sites" examples/hard/handoff-cut.yaml --rate 50000
taskset -c 0-9 benchmarks/local '--servers 3' examples/hard/blowup.yaml --rate 40000
benchmarks/local '--servers 41 --sites a' examples/hard/corridor.yaml --rate 30000
benchmarks/cost --up='--servers 12' --workload examples/wide/delta.yaml --rate 75000 --warmup 30s
benchmarks/cost --rate 260000    # Quaymark, with a put's processor time, allocation and pauses
benchmarks/backup 60000    # the longest put while Quaymark is backed up
```

`handoff-cut` reaches its rate because its buffer is whole. With both ends pinned apart, 1,024 places pass about 23,000 items a second
between two sites. In `funnel` each writer waits for its answer and the reader is never short of takes, so a writer's share follows its
distance from the reader: `fairness` is 0.6 at one site.

The sections below were measured with builds of 0.1.0, at the commits that they name.

## Peers

A step writes one 512-byte item atomically to four queues, and four readers receive it. Each system ran three copies and its load
on the same 12 cores, in one sitting, for 10 to 15 s a rate. The peers' step is easier than `handoff`: their queues are unbounded and no
reader need be waiting. Their load generator is not in this repository. Tidelock was at 936beae. Rates here are in thousands.

| System | Offered | Completed | p50 | p99 | Held |
|---|---|---|---|---|---|
| **Tidelock** | 240 / 280 | All | 15 / 16 | 42 / 57 | Both |
| | 320, four runs | All | 24 / 21 / 15 / 17 | 165 / 67 / 44 / 58 | **Three** |
| | 360, four runs | 360 / 349 / 360 / 365 | 25 / 53 / 29 / 43 | 78 / 3,768 / 105 / 1,237 | One |
| | 500 / 1,000 | 381 / 394 | 545 / 4,588 | 14,287 / 14,942 | No |
| | 280, on a machine just booted | 285 | 20 | 696 | No |
| Kafka 4.4.0 with fsync, a transaction every 20 ms | 10 / 20 / 30 / 40 / 50 | All | 66 to 73 | 102 / 107 / 109 / 102 / 116 | None, narrowly |
| | 60 / 70 / 85 / 100 | All | 112 / 143 / 218 / 687 | 168 / 259 / 813 / 1,716 | None |
| Kafka without fsync | 60 / 100 / 140 / 180 / 220 | 60 / 100 / 140 / 178 / 219 | 16 / 19 / 24 / 29 / 38 | 33 / 38 / 55 / 208 / 292 | Up to 140 |
| PostgreSQL 18.6, one of two standbys synchronous, a commit every 10 ms | 10 / 20 / 30 / 40 / 50 / 60 | All | 7 to 12 | 22 / 34 / 27 / 88 / 128 / 78 | Up to **40**. At 60, delivery's p99 was 226. |
| PostgreSQL, one step a transaction | 64 writers | 15.9 | 3.5 | 27 | Yes |
| etcd 3.4.16, one step a transaction | 64 writers | 3.1 | 17 | 55 | Yes |
| etcd, 31 steps a transaction | 8 / 16 / 24 writers | 12.0 / 13.9 / 14.7 | 16 / 29 / 45 | 74 / 106 / 137 | With 8 |
| Tidelock at light load, the third run after 90 s of warm-up | 0.3 | All | 1.9 / 2.0 / 1.9 | 5.0 / 5.7 / 3.1 | Yes |
| PostgreSQL at light load | 0.3 | All | 1.4 / 1.4 / 1.4 | 2.5 / 2.2 / 2.5 | Yes |

- At fd44dd8, in another sitting, Tidelock completed 320,000 with p99s of 177, 103 and 88, and 420,000 to 425,000 of 600,000.
- Kafka with fsync waited about 70 ms even at the lowest rate, so it missed the limit on p99 at every rate. The comparison uses its
  [best known figure](speed.md), 70,000, of which 320,000 is 4.6 times. Its sweep here ended at 100,000, which it still completed, and PostgreSQL's at 60,000.
- A virtual machine is slow to back memory that it has never used. So after Tidelock's first run, 80 GiB was written once, for all systems alike.
- Overload does not lower Tidelock's rate: the excess waits in the clients. In a run at 200,000 in which one server was stopped for 2 s,
  no second completed under 179,000, and p99 was back to 50 within two seconds of the longest waits.

## Against the baseline

The baseline, 3806713, is the first commit that ran Quaymark. It and bfaebc0 took turns on 9 servers at three sites, with the same three seeds.
The later `bench` climbs to its rate during the warm-up and the baseline's does not, so part of the gain may be the load generator's. The host was busy,
and kept the cores waiting for 2 to 8% of bfaebc0's runs and 0.4 to 11% of the baseline's.

| Offered | Commit | p50 | p99 | Processor seconds, whole run | Held |
|---|---|---|---|---|---|
| 60,000 | Baseline | 36, 27, 40 | 129, 93, 147 | 791, 779, 761 | 1 of 3 |
| | bfaebc0 | 23, 20, 24 | 47, 43, 62 | 637, 624, 542 | 3 of 3 |
| 120,000 | Baseline | 49, 32, 87 | 1,425, 122, 6,651 | 844, 819, 680 | 0 of 3 |
| | bfaebc0 | 26, 27, 39 | 55, 68, 93 | 666, 613, 568 | 3 of 3 |
| 180,000 | bfaebc0 | 33, 44, 49 | 81, 130, 141 | 669, 619, 595 | 1 of 3 |
| 240,000 | bfaebc0 | 61, 106, 39 | 3,342, 11,862, 111 | 685, 606, 655 | 0 of 3 |

The baseline has no `benchmarks/local`, so run `up`, `bench` and `down` yourself.

## When something fails

[Promises](client-failover.md#waits-that-were-measured-with-030-and-earlier) has the waits on one machine, and [On separate machines](earlier-real-machines.md#when-a-machine-fails) those at 240,000 a second.

## Other shapes, HTTP and the command line

`benchmarks/shapes` at ae774b1, on a quiet machine: the workloads in [examples/shapes](../examples/shapes) on 6 servers at three sites, once each for 4 s,
in three groups that each had a new cluster. All were held. The rates are not ceilings, except in the closed loops. One pause can double a p99 over so short a run.

| Workload | Puts | p50 | p99 | Delivery's p99 | Servers' processor µs a put |
|---|---|---|---|---|---|
| `channel` | 20,000 | 8.1 | 12 | 16 | 74 |
| `corridor-folded` | 19,925 | 17 | 21 | 26 | 60 |
| `chain` of 1,000 one-place buffers | 20,037 | 7.7 | 11 | 16 | 68 |
| `chain-checked`, 1,000 steps a put | 99 | 20 | 33 | 48 | 7,125 |
| `chain-spread`, closed loop | 33 | 30 | 37 | 144 | 43,077 |
| `token-ring`, closed loop | 79 | 38 | 43 | 43 | 9,652 |
| `request-reply` | 20,015 | 11 | 25 | 42 | 278 |
| `bursts` of ten times the mean | 10,006 | 17 | 33 | 44 | 91 |
| `filters`, 200 on each item | 1,975 | 9.5 | 18 | 28 | 443 |
| `ten-times` the usual connector | 1,990 | 17 | 24 | 44 | 441 |
| `values-16k` | 2,029 | 10 | 24 | 33 | 1,894 |
| `values-1m` | 28 | 16 | 27 | 33 | 33,909 |
| `values-1m-cut`, across three sites | 20 | 33 | 46 | 55 | 58,974 |
| HTTP puts, 1 client, closed loop | 172 | 5.4 | 7.1 | | |
| HTTP puts, 64 clients | 7,485 | 7.7 | 21 | | |
| HTTP takes, 64 clients | 8,234 | 6.9 | 12 | | |

A shard that is led from site c commits in a round trip of 10 ms and the others in one of 4, so a median also depends on where the connector was placed.

On the command line, `put` takes 0.6 s, `take` 0.5 s, `status` 0.9 s, and `check` of `big.treo` 2.8 s. `put` sends 55,000 lines a
second from stdin.

## Large connectors

Cost follows a connector's size and not its number of states. `benchmarks/sizes` measured these with a build of 0.1.0 on a busy 32-core machine, with the
command's start-up included:

| Case | Result |
|---|---|
| `check` of `broadcast`, `bays` and `funnel` at n = 25 and n = 1,000, in a 256 MB heap | 1.0 to 1.6 s each, and proven free of deadlock |
| The same six, whole and cut over three servers with 512 MB heaps, at 50 puts a second | No violations |
| `bench` of Quaymark for 1 s on nine servers at three sites, with deploying its 30,880 channels | 15 s |
| `deploy` of those channels as one connector, which spreads over all nine | 4.0 s |

## Backlogs

Items have 1 KB. A build of 0.4.0 (1b4b088) ran three servers and the client on 12 cores, in one sitting with Kafka 4.4.0 with fsync. The first run was on a machine just booted.

| Backlog | Filling, items a second | Draining | Failover, ms | Restart after kill -9 of all, s |
|---|---|---|---|---|
| 4 GB in one buffer, heaps of 3 GB | 156,000, 243,000, 255,000 | 473,000, 538,000, 523,000 | 76 to 81 | 2.2 to 3.0 |
| 4 GB in Kafka | 218,000 | 1,137,000 | | 13.8 |
| 10 GB in 20 buffers, heaps of 256 MB | 176,000 | 533,000 | 89 | 2.9 |

Filling is limited by the disk, since each copy writes an item twice and the chunks' fsyncs delay the log's. `billing` ran for four minutes at 40,000 puts a second, with a p99 of 32 ms.
Its 5 GB drained within 10 s.

```sh
taskset -c 0-11 benchmarks/backlog --heap 3g
benchmarks/backlog --buffers 20 --items 10000000    # 10 GB on heaps of 256 MB, through kill -9 of every server
benchmarks/cost --up='--servers 3' --workload examples/backlog/billing.yaml --rate 40000 --duration 240s
```
