# Release 0.6.0 on one machine

These are the runs of the release's last builds, the spoiled ones too. [Performance](../docs/performance.md) has the commands and the hardware. None had a violation.
Its figures for five copies, many connectors, sessions and small takeovers are from the builds that brought each feature.

Each sitting had a newly booted virtual machine, and its builds took turns. Seconds are warm-up + measured, and other times are in ms. "Worst" is the highest p99 of one second.
"Waited" is how many core-seconds the machine waited for its host in the whole run. A trial is a build that is not on the main line. Release 0.5.0 is cd878370.

| Sitting, commit | Run | Seconds | Result | Waited |
|---|---|---|---|---|
| 1, 5530b951 | Quaymark at 650,000 | 25 + 20 | p99 83; 80; 82 | 5; 5; 5 |
| 44745ba7 | The same | | p99 1,810; 311,000 completed, with 39 ms a write; p99 99 | 46; 3; 2 |
| 2, 5530b951 | `meshes 12 36` | 10 + 5 | [Three runs](meshes.md#on-real-servers) | 68; 3; 3 |
| 3, d0d370b7 | `change` | | [Three runs](../docs/performance.md#changes) | 9; 0; 4 |
| 44745ba7 | The same, `hub` | | 1,911; 1,996; 2,112 at the first change | 1; 0; 12 |
| 4, d0d370b7 | Quaymark at 650,000 | 30 + 60 | 515,000; 433,000; 387,000 completed, with 11 to 25 ms a write | 327; 155; 309 |
| | Between those, with a history, at 490,000 | 35 + 20 | 117,000; 131,000; 121,000 completed, with 37 to 40 ms a write | 96; 12; 6 |
| | `history search` | | [One run](../docs/performance.md#histories) | 6 |
| 5, d0d370b7 | Quaymark at 650,000 | 30 + 60 | p99 90; 86; 108, worst 122; 150; 283 | 23; 42; 9 |
| A trial that reuses chunks' files | The same | | p99 88; 104; 69, worst 162; 154; 92 | 7; 52; 6 |
| 6, d0d370b7 | `tenfold` at 120,000, with a kill | 25 + 22 | Longest wait 1,704; 1,442; 1,245. A put took 121 to 126 µs. | 97; 17; 5 |
| 0.5.0 | The same | | 1,376; 1,556; 1,434. A put took 149 to 163 µs. | 321; 168; 2 |
| d0d370b7 | `booking` at 20,000 | 20 + 15 | p99 76; 37; 55 | As two rows above |
| 7, a trial that reuses all files | Quaymark with a history, at 490,000 | 55 + 20 | 126,000 completed; 101,000 with direct writes | 52; 91 |
| | `hot-keyed` at 900,000 | 15 + 30 | p99 848; 1,581 with direct writes | 16 |
| A trial with a profiler | `tenfold` at 120,000, with a kill | 25 + 22 | Longest wait 2,073; 1,327 | 125; 2 |
| | `calls`, without and with idle callers | 15 + 15 | p99 299; 199 | 0 |
| 8, c7cc61b0 | Light load and wide regions | | [The table](../docs/performance.md#against-earlier-releases) | 25; 8; 5 |
| 0.5.0, and the baseline | The same | | | 449; 5; 5 |
| A trial of meshes | Three clusters of 12, and one of 36 | 20 + 5 | [One run](meshes.md#on-real-servers) | 5 |
| 9, four trials of takeovers | `tenfold` at 120,000, with a kill | 25 + 20 | Longest wait 1,581 with the busiest connectors first; 922 without the compiler's speculation; 819 with a drill; 934 with all three | 48; 12; 1; 3 |
| Trials with a snapshot after 128; 64; 320 MB | `hot-keyed` at 900,000 | 15 + 30 | p99 483; p99 71, held; 456,000 completed | 14; 6; 6 |
| Three trials of a replay | 6 GB from the disk, three times each | | 622,000 to 704,000 as before; 699,000 to 733,000; 759,000 to 879,000 | 0 |
| Kafka 4.4 with fsync | 4 GB | | Filled at 164,000, read at 983,000, and at 1,104,000 from the disk | 0 |
| 10, 08eb5ad0 with the faster reads of 8063b85e | Quaymark at 650,000 | 30 + 60 | p99 38,011, as the machine's first run; p99 274, worst 1,360 | 341; 114 |
| | `hot-cut` at 250,000; `hot-keyed` at 900,000 | 15 + 60 | p99 29, worst 33; p99 60, worst 96 | 47 for both |
| | `tenfold` at 150,000 | 30 + 20 | p99 100.4, worst 148 | 4 |
| | The queue at 360,000 | 14 + 15 | p99 9 | 0 |
| | A log at 200,000; 240,000 | 3 + 10 | p99 13; 923 | 0 |
| Kafka 4.4 with fsync | Its queue at 120,000; 160,000; 200,000 | 3 + 10 | p99 63; 79; 157 | 0 |
| As the first row | A log of 4 GB | | Filled at 198,000, replayed at 739,000, and at 783,000 beside live puts with a p99 of 31 | 8 with the next |
| 0.5.0 | Quaymark at 650,000 | 30 + 15 | All completed. p99 122, worst 177, with 1,672 MB/s to disk | |
| 11, 354dbc82 | Quaymark at 650,000, after up to 72 GiB of memory had been written and freed | 30 + 60 | p99 233; 202, worst 1,548; 569. A put took 23 µs. | 58; 73 |

## Is the last build's tail longer?

Quaymark ran at 650,000 for 30 + 60 s, in turn on one machine. The two are within 6 ms, so the four misses above were probably the hosts'.

| Commit | p99 | Worst second's | Held | Seconds lost to the host |
|---|---|---|---|---|
| d0d370b7 | 5,374; 71; 72 | 14,156; 201; 118 | 2 of 3 | 116; 3; 1 |
| 1a5e5b60 | 74; 77; 72 | 99; 197; 118 | 3 of 3 | 11; 3; 2 |

A far put to `gate` may have become slower, with a p99 of 101 to 112 against 86 to 89. Its [ballots' pledge](bugs/ballots-hold-dropped-puts.md) was shortened in between.
