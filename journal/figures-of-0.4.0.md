# Figures that were measured only with 0.4.0

These have not been run again. [Performance](../docs/performance.md) describes the machine. Other pages have [each run](release-on-one-machine.md), and [older figures](earlier-figures.md) for other shapes and peers.

| Workload, for 60 s | Servers, sites | Offered | p99 | Held |
|---|---|---|---|---|
| `hot`: one connector | 3, three | 450,000 | 18, 75, 38 | 3 of 3* |
| `quarter` of Quaymark, with TLS | 3 of two cores each, three | 75,000 | 46, 69, 76, 52, 61 | 3 of 3 alone* |
| `delta` | 12, one | 90,000 | 27, 41, 48 | 3 of 3 |
| `spray` | 12, one | 2,000 | 33, 58, 52 | 3 of 3 |
| `sieve` | 12, one | 200,000 | 35, 33, 30 | 3 of 3 |
| | | 300,000 | 67 | 0 of 1: one second had 334. |
| One `fifo<100000>` of 1 KB items | 3 on 12 cores, one | 250,000 | 5 | 1 of 1 |
| | | 400,000 | 2,703, 130, 189 | 0 of 3 |

\* Two more runs of each fell behind by seconds, beside other clusters and while the host took 1 to 7 cores.

```sh
sites='--rtt a-b=4ms,a-c=10ms,b-c=12ms'
benchmarks/cost --up="--servers 3 $sites" --workload examples/quaymark/hot.yaml --rate 450000
benchmarks/cost --up="--servers 3 $sites" --workload examples/quaymark/quarter.yaml --rate 75000 --warmup 30s --tls --cores 2
benchmarks/cost --up='--servers 12' --workload examples/wide/delta.yaml --rate 90000
```

## Overload and a new cluster

Each overload ran once, for 10 to 12 s. The excess waits in the clients.

| Workload | Offered | Completed | Limit |
|---|---|---|---|
| Quaymark | 900,000 | 743,000 | The disk, at 2.0 GB/s |
| `delta` | 225,000 | 120,000 | One engine's thread |
| `spray` | 4,500 | 4,480 | |
| `sieve` | 450,000 | All | One engine's thread |

A new cluster held Quaymark at 225,000 from 10 s after its first put, with p99s of 70 and 57 (`benchmarks/cold`).
In three runs on a just-booted machine whose memory had not been written, the host took 4 to 9 cores and puts waited for seconds.

## Backlogs

Items have 1 KB. Three servers and the client shared 12 cores. Each row is one run, and Kafka's is its best of three.

| Backlog | Filling | Draining | Failover | Restart after kill -9 of all |
|---|---|---|---|---|
| 4 GB in one buffer, heaps of 3 GB | 330,000 | 736,000 | 86 | 2.3 s |
| 4 GB in Kafka with fsync, in turn | 235,000 | 1,168,000 | | 13.9 s |
| 10 GB in 20 buffers, heaps of 256 MB | 185,000 | 505,000 | 103 | 3.3 s |

Filling is limited by the disk, since each copy writes an item twice.

In `billing`, a reader is away for two minutes in three. Over ten minutes at 40,000, its backlogs of 5 GB drained in 8, 13 and 14 s.
The puts' p99 was 86, and 746 in the worst second, beside other runs and while the host took four cores.

```sh
taskset -c 0-11 benchmarks/backlog --heap 3g
taskset -c 0-11 benchmarks/backlog --buffers 20 --items 10000000
taskset -c 0-11 benchmarks/billing '--servers 3' 40000 600
```

## Delays, joins and jobs

Items have 1 KB. Three servers and the load shared 12 cores, once for 20 or 30 s each. The rates are not ceilings. `benchmarks/keyed` repeats them.

| Load | Items a second | Put p99 | Delivery p99 |
|---|---|---|---|
| `delay` of 100 ms | 100,000 | 5 | 111 |
| `join` | 100,000 | 6 | 7 |
| `jobs`, 16 workers | 80,000; 100,000 | 10; 9 | 26; 24 |
| PostgreSQL 18.6, in turn with it | 80,000 | 100 | 122 |
| `library-jobs`: the Java library's workers, beside `billing` | 80,000 | 42 | 155 |

With `--pending 1000,1000000`, a job cost the servers 69 and 86 µs. On a busy machine, a delayed item cost 29 and 36, and a joined one 53 and 63.
