# What the fixes after 0.4.0 cost

`benchmarks/cost --rate 450000 --warmup 30s --duration 30s` ran Quaymark on nine servers of one 32-core machine, for 0.4.0 and for 2cfc4f71 in turn.

| Run | 0.4.0: p50; p99 in ms | Held | With the fixes: p50; p99 | Held |
|---|---|---|---|---|
| 1 | 43; 123 | No | 30; 78 | Yes |
| 2 | 28; 71 | Yes | 24; 67 | No |
| 3 | 25; 61 | No | 25; 65 | Yes |

Every run kept the rate, with no violation. Each took 1,750 to 1,810 s of processor time, on both sides. So no cost showed, though three short runs cannot show a small one.

The host took 2.5 cores away in 0.4.0's first run. In the other two misses the slowest client's p99 was 272 and 293 ms, and with the fixes one second's p99 was 313.

## With halts, proven refusals and growing patience

The same command then ran for 0.4.0 and for 01136089. Quaymark has no `jobs`.

| Run | 0.4.0: p50; p99 in ms | Held | With the fixes: p50; p99 | Held |
|---|---|---|---|---|
| 1 | 30; 80 | Yes | 28; 72 | Yes |
| 2 | 26; 65 | Yes | 27; 67 | Yes |
| 3 | 27; 103 | No | 26; 70 | Yes |

The processor time was 1,771 to 1,819 s before, and 1,793 to 1,817 s after. Again no cost showed.

## With shelves, and timers that run through changes

For c288c985 the host was busy. Each cell has p50 and p99 in ms, and then the seconds that the processors waited for the host.

| Run | 0.4.0 | With the fixes |
|---|---|---|
| 1 | 42; 125; 172 | 173; 18,874; 393 |
| 2 | 565; 18,481; 617 | 36; 116; 8 |
| 3 | 33; 124; 9 | 30; 75; 4 |

Only the last was held. The three calm runs took 1,649 s of processor time before, and 1,652 and 1,671 s after, so these runs show no cost, and rule out little.

## With absent rivals, and waits that judge items

For 01152f42, in the same form. The host was busy during the first pair.

| Run | 0.4.0 | Held | With the fixes | Held |
|---|---|---|---|---|
| 1 | 112; 24,642; 402 | No | 44; 166; 197 | No |
| 2 | 29; 77; 4 | Yes | 28; 73; 3 | No: the slowest client's p99 was 281 ms |
| 3 | 25; 68; 2 | Yes | 27; 67; 4 | Yes |

The calm runs took 1,679 and 1,809 s of processor time before, and 1,770 and 1,793 s after. No run had a violation.
