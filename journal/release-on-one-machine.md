# Release 0.4.0 on one machine

These are all the runs of 0.4.0. [The summary](figures-of-0.4.0.md) has the commands. None had a violation.
Each sitting had a newly booted virtual machine. Seconds are warm-up + measured, and other times are in ms. "Worst" is the highest p99 of one second.
"Stolen" is the mean number of cores that the host kept waiting, given where it passed 0.1.

The first sitting was much slower than the second. Such a machine is slow to back memory that it has never used, and that shows as stolen time.
So from the second on, 96 GiB was written and freed before the runs. That did not always help, and the hosts also differed, so the cause is not proven.

| Sitting, commit | Run | Seconds | Result | Stolen |
|---|---|---|---|---|
| 1, 0d948e6 | `quarter` at 75,000 | 30 + 30 | p99 2,507. Worst 127 until the host took 4 to 7 cores in the last 4 s. | 0.8 |
| | `quarter` at 100,000 | 30 + 20 | p99 13,697, from `clearance` | 0.2 |
| | Queue at 250,000 | 20 + 30 | 134,000 completed | 4.1 |
| | Queue at 330,000 | 20 + 20 | 305,000 completed | 0.2 |
| | Kafka's queue at 80,000; 110,000 | 3 + 20 | p99 381; 630 | 0.2 |
| | `handoff` at 300 | 15 + 20 | p50 4.13, and 2.75 with 0.3.0 | 0.5 |
| | Quaymark at 225,000, twice | 10 + 20 | p99 13,894; 9,175 | 6.3; 4.4 |
| 2, ab22cc0 | `tenfold` at 120,000, with a kill | 30 + 40 | Each second's p99 110 to 451 before it, longest wait 1,737 after. Connected in 5.9 s. | 0.2 |
| | `handoff` at 300 | 10 + 12 | p50 1.68 and 1.75, and 1.51 and 1.43 with 0.3.0 | |
| | Quaymark at 225,000 | 10 + 20 | p99 70, worst 120 | |
| | `quarter` at 75,000 | 30 + 60 | p99 46, worst 70 | |
| | Queue at 250,000 | 20 + 60 | p99 5, worst 8 | |
| | `hot` at 450,000 | 20 + 60 | p99 18, worst 44 | |
| | `hot-cut` at 170,000 | 20 + 60 | p99 26, worst 33 | |
| 3, 14e5a95 | Quaymark at 225,000, before the memory was written | 10 + 20 | p99 5,439 | 9.4 |
| | Queue at 400,000, three times | 15 + 60 | p99 2,703 (382,000 completed); 130; 189 | 0.4; 0; 0 |
| | Kafka's queue at 100,000; 130,000; 160,000 | 3 + 15 | p99 64; 74; 259 | |
| | Kafka's backlog, twice | | Filled at 167,000 and 205,000, drained at 862,000 and 873,000 | |
| 4, 8037850 | `handoff` at 300 | 10 + 10 | p50 1.77; 1.42 and 1.41 with [earlier compiling](cold-start.md); 1.62 twice with 0.3.0 | |
| | Quaymark at 225,000, with earlier compiling | 10 + 15 | p99 57, worst 82 | |
| | `tenfold` at 120,000, two trial builds, with a kill | 30 + 26 | Each second's p99 166 to 1,524; 100 to 256. Longest wait 1,966; 1,344. | 5.8; 0 |
| | Backlog of 4 GB, and Kafka's | | Filled at 330,000 and 235,000, drained at 736,000 and 1,168,000 | |
| | `delta` at 90,000 | 20 + 60 | p99 27, worst 51 | |
| | `spray` at 2,000 | 20 + 60 | p99 33, worst 84 | |
| | `sieve` at 300,000 | 20 + 60 | p99 67, worst 334 | |
| 5, 2bf2f87 | Backlog of 10 GB | | Filled at 185,000, drained at 505,000 | |
| | `tenfold` at 120,000, a trial build, with a kill | 30 + 26 | p99 2,834 | 7.9 |
| | Queue at 400,000; with the JVM's usual inlining | 15 + 20 | p99 881; 395. A commit took 8. | |
| | `funnel`, steps | 15 + 8 | 59,058 and 61,937, and 58,387 and 58,628 with 0.3.0 | 0.3 |
| 6, bdd9252 | `sieve` at 200,000, three times | 20 + 60 | p99 35; 33; 30, worst 93 | 0.2; 0.1; 0 |
| | `delta` at 225,000; `spray` at 4,500; `sieve` at 450,000 | 10 + 12 | 120,000; 4,484; 496,000 completed, the last while catching up | |
| | `tenfold` at 120,000, two [trial builds](crowds.md#on-32-cores), with a kill | 30 + 26 | Each second's p99 70 to 251; 61 to 922. Longest wait 1,155; 836. | |
| 7, 432cf87 | `billing` at 40,000, on 12 cores | 20 + 600 | p99 86, worst 746. Drained in 8, 13 and 14 s. | 3.8 |
| | Beside it on the other cores, `hot` at 450,000, twice | 20 + 60 | 444,000; 244,000 completed | 1.3; 6.1 |
| | Beside it, `hot-cut` at 170,000, twice | 20 + 60 | 149,000; 91,000 completed | 4.2; 6.6 |
| | Beside it, `quarter` at 75,000, twice | 30 + 60 | 66,000; 70,000 completed | 6.1; 5.3 |
| | Beside it, `library-jobs` at 80,000 | 20 + 20 | p99 42, delivery's 155 | Not recorded |
| 8, 053fc95 | Quaymark at 120,000: now; 0.3.0; the baseline | 16 + 10 | p99 54; 64; 91 | 0.5; 0.8; not recorded |
| | Quaymark at 450,000, three times | 30 + 60 | p99 69; 68; 67, worst 212; 91; 174. A put took 34 to 35 µs. | 0.2; 0; 0 |
| | The same at 1a64cea, between them | 30 + 15 | p99 91, worst 114. A put took 33 µs. | 0.2 |
| | Quaymark at 900,000 | 15 + 10 | 743,000 completed | |
| 9, 4f38332 | `delta` at 90,000, twice | 15 + 60 | p99 41; 48, worst 74; 148 | 0.2; 0.1 |
| | `hot` at 450,000, twice, on 16 cores | 20 + 60 | p99 75; 38, worst 101; 54 | |
| | Beside it on the other cores, `quarter` at 75,000 | 25 + 60 | p99 69; 76, worst 241; 313 | |
| | `spray` at 2,000, twice | 20 + 60 | p99 58; 52, worst 86; 81 | |
| | Beside it on the same cores, `hot-cut` at 170,000 | 20 + 60 | p99 196; 218, worst 231; 272 | |

## `hot-cut` and `quarter` alone again

Their misses came beside other clusters, and with a later build. So each ran twice more by itself at afbfda3, with no core stolen. All four held, so the build was not the cause.

| Workload | p99 | Worst second |
|---|---|---|
| `hot-cut` at 170,000 | 42, 33 | 68, 48 |
| `quarter` at 75,000 | 52, 61 | 95, 160 |
