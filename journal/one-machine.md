# One loop on a machine with cores to spare

[One loop](one-loop.md) suits two cores. With four for each server it was a limit: `handoff` completed 220 of 360, with the busiest loop at 81%.

Rates are thousands of puts a second, and times are in ms. `handoff` has three servers and the load on 12 cores, and Quaymark nine on 32. These are single runs of
10 to 20 s after about 10 s of warm-up, on five machines, so only large differences count. The switches are in the trial commits named. The figures to quote are [kept apart](earlier-figures.md).

## Threads

| Strands (4102d01) | `handoff` at 360: completed, p99 | Quaymark at 240: p99 |
|---|---|---|
| All on the loop, on a machine just booted | 220, 9,830 | 6,160 |
| The engine's has a thread | 371, 1,794 | |
| The state machines' have too | 358, 651 | 1,909 |
| **Chosen:** any that works a tenth of the time, with more than two cores (3ad9ed4) | 365, 754 | 87 |

The choice leaves a light load, and any two-core machine, with no further wake-up.

## Gaps

| Rule | `handoff`: offered, completed, p99 | Other |
|---|---|---|
| Full pressure (3ad9ed4) | 360, 348, 3,572 | Quaymark's p99 was 66 against 87, but with the balancer off and less steal |
| And a gap of 6 ms | 400, 401, 97 | |
| A busy engine raises pressure and gap (84cd6c1) | 360, 344, 3,539; 440, 318, 11,600 | `funnel` fell from 68 to 48. Quaymark: p99 90 at 240, and 6,357 at 320 |
| **Chosen:** it raises only its clients' gap (607119c) | 360, 355, 3,310; 360, 353, 3,326; and with feeds off, 360, 361, 95 | About 5% less processor time a put, which is near the noise |
| And its records' gap too | 360, 356, 1,139; with feeds off, 400, 403, 578 | No clear gain, and it would slow closed loops |

**The wrong guess** was that the run at 400 showed a cure. Other seeds put more on one shard, whose engine takes about 5 µs a put.

## Balance

The balancer moved nothing. With steps of 103, 79 and 66, it reckoned the servers at 217%, 207% and 198%, since messages and following outweighed the engines.
`EngineLimit` has it weigh the engines alone when they are busy and the machines roomy. With 25 s of warm-up, two seeds of three then held 360, with p99s of 40 and 37 and
after 7 and 2 moves (71b03af). Its gain was not measured apart from the longer warm-up's. In the third, p99 climbed to 8 s with the busiest engine at 79%; the cause was not found.
More than one shard for each server was not tried. It is the next design.

## Light load

The median at 300 a second. Each pair comes from one machine.

| Change | Before | After | Verdict |
|---|---|---|---|
| Clients share the loop | 2.00; 1.58 | 1.74; 1.48 | Not kept: at the peak, that loop would need a whole core |
| And the log is written on the loop | 1.74 | 1.94 | Not kept: the leader cannot hear its followers during its own fsync |
| Both, and compiling after a tenth of the calls | 1.48 | 1.38 | |
| Optimising after a fifth of the calls | 1.62 | 1.48 | Not kept: its cost on two cores was not measured |

The median falls from 3 to 1.4 over the first minute, so cold code is what remains between Tidelock and PostgreSQL.

## Older tricks

Parcels still pay: `corridor` at 30 had a p50 of 44 with them and 60 without (84cd6c1). One fsync for all of a server's copies was not built. Disk threads take
0.8 of 11 busy cores on `handoff` and about 2 of 21 on Quaymark, which bounds what it could save here.
