# Where the time goes

**Question.** [Nothing above 600,000 was held](partitions-on-small-machines.md) on 80 two-core machines, though the mean server used half a core. What do the machines and the slowest puts wait for,
and are the machines or the code the limit? One machine cannot tell: its loopback costs nothing for a packet, and no host takes its cores one machine at a time.

**Method.** Three sites (4, 10 and 12 ms), TLS and default settings. `benchmarks/machines` reads each machine's counters. A put's stages come from a build with a probe at each wait.
Each figure is from one run, times are in ms, and no run had a violation.

## Quaymark at 800,000

At 44745ba7, for 40 s after 80 s of warm-up, from 42 load machines with four cores. All of it completed, and it was not held.

| | Measured | Limit | How the limit was counted |
|---|--:|--:|---|
| Puts a second that all machines bear | 800,000 on 0.91 of their two cores | About 1,700,000 | 0.6 of a core for the tunnels' packets, which the [skeleton](one-loop.md) pays too, and 0.6 for bytes and steps |
| The same, for the hottest `manifest` | 58,000 to 70,000, of 70,000 offered | 60,000 to 95,000 | Each of its three machines sends an item twice, and a machine sends 60 to 97 MB/s |
| The same, for the hottest `clearance` | 35,000 to 44,000, of 44,000 | 30,000 to 47,000 | Its coordinator sends an item four times |
| Typical put | 37 | 14 | The mean of the floors below, by share |
| Slowest 1% | 410 | 30 | The highest floor |

| A put to | Floor | Typical | Slowest 1% | Its mean stages |
|---|--:|--:|--:|---|
| `manifest` | 7 to 13 | 30 | 856 | 5 in the writer's batch, 2 in the inbox, 1 for takes, 10 to 16 for the commit; the rest is the network and the record's gap |
| `clearance` | 17 | 48 | 259 | 4 in the batch, 3 for takes and places, 22 for the votes, 3 for the record, 18 for the commit |
| `gate`, beside the coordinator | 7 | 40 | 244 | 10 in the batch, 8 behind other sites' rounds |
| `gate`, from another site | 17 to 30 | 76 and 84 | 315 and 293 | 12 in the batch, 26 to 31 until a round holds it, 42 to 48 in doubt |

Floors are the round trips and commits that the step needs, with 2 ms to the writer.

| Phase, in seconds from its start | Half of the machines are done | 90% | The last | Why the last was last |
|---|--:|--:|--:|---|
| A new server leads its shard | 9.7 | 9.9 | 16.0 | Not found |
| The 156 connectors are deployed | 1.0 | 1.4 | 2.2 | |
| A load machine's typical wait is under 200 ms for the rest of the warm-up | 0 | 47 | Over 80 | Its connector's backlog from cold code, and a host that took up to two of its four cores |

| Cores of a server's machine, of 2 | Mean | Median | 90% | Most |
|---|--:|--:|--:|--:|
| Computing in the server | 0.44 | 0.45 | 0.62 | 0.82 |
| Of that, the loop | 0.30 | 0.32 | 0.47 | 0.52 |
| Of that, writing to disk | 0.06 | 0.06 | 0.08 | 0.09 |
| Sending and receiving: the kernel and the tunnels | 0.47 | 0.48 | 0.64 | 0.74 |
| Waiting for the host | 0.28 | 0.21 | 0.68 | 1.09 |
| Idle, waiting for messages | 0.77 | 0.76 | 1.07 | 1.24 |
| *The server's threads that wait for a core* | 0.43 | 0.42 | 0.65 | 1.24 |
| *Share of the time with the disk busy* | 0.14 | 0.13 | 0.22 | 0.38 |
| *MB/s sent to peers; to clients* | 14; 16 | 9; 14 | 32; 33 | 97; 69 |
| *Packets a second in and out, with data; without* | 3,100; 910 | | | |

Collections stopped a server for 0.1% of the time.

**Why the slowest 1% were slow.**

| Cause | Evidence |
|---|---|
| Waiting for others | A far put to `gate` is a twelfth of the load, and its median alone is near the limit. So the p99 of a typical second was about 100, on every load machine. |
| Slower machines | The hosts took a third of a core or more from about one machine in three, for 10 s to minutes. The seconds in `manifest` were one writer's, whose machine lost one to two cores. |
| More work | In a second cluster the two hottest connectors fell behind for good, by 36 and 95 s. The `clearance`'s coordinator sent 65 MB/s with a quarter of a core idle. |

## Partitions at 1,500,000

The same machines completed 1,488,000, with a p50 of 72 and a p99 of 19,900. The mean machine computed for 0.57 of a core, sent and received for 0.55, lost 0.33 to its host, and idled for 0.53.
The hosts took twice as much as in the earlier runs, whose p50 was 35. The balancer made about 250 moves a minute away from slowed machines, so that the healthy ones were full while the slowed stood idle.
The seconds were mostly at load machines that lost two cores or more.

## What was tried

**Load machines with eight cores,** so that a host's share would be enough for them. They still lost up to 2.3 cores.

**Other gaps and congestion control,** [switched every 6 s](attempts/gaps-switched-in-a-run.patch) within one run at 800,000, six times each. Figures are the medians of those turns.

| Rule | The median load machine's p99 | Its range | Puts over 60 ms |
|---|--:|---|--:|
| As it is: a gap of up to 10 ms, and BBR | 121 | 98 to 146 | 35% |
| Clients renew BBR too | 108 | 85 to 139 | 33% |
| Cubic | 111 | 87 to 137 | 32% |
| A gap of up to 4 ms | 132 | 101 to 184 | 34% |
| That, and Cubic | 111 | 103 to 195 | 30% |
| A gap of up to 18 ms | 99 | 84 to 156 | 29% |

None is outside the noise, and none was kept. **Wrong guess:** that the gaps were most of a commit's time. Shorter ones make more packets, which cost what they save.

**The skeleton,** which moves Quaymark's bytes and has no semantics, ran on 78 of the second cluster's machines at 800,000. Its machines spent 0.33 of a core in Java and 0.59 in the tunnels, against Tidelock's 0.48 and 0.64.
Its median load machine had a p50 of 44, as Tidelock's had. Its hottest flow fell behind too, with a p50 of 1,821, and its p99 was tens of seconds, since it cannot move work off a slow machine.

## What stands in the way

- **For Quaymark, the uplinks of two connectors.** One order for 70,000 items a second, with four readers, needs 216 MB/s from three machines. Only partitions or more machines for each shard divide that.
- **For the p99, the hops of a step across a cut,** each of which waits for a core on a machine that its host may have stopped.
- **For the mean machine, packets.** The tunnels take about 150 µs for each. The server itself is within half again of the skeleton.

## With ballots

**Question.** [Ballots](../docs/internals/ballots.md) halve a far put's crossings at `gate`. Is the typical second's p99 then under 100 on the 80 machines, and is 1,000,000 with partitions held?

**No.** The hosts again took a third of a core from the mean machine. One result of each run could not be fetched, so these figures are by load machine.

| Workload, at 343c278b | The median load machine's p50; typical p99 | Packets a second to and from peers | What fell behind |
|---|---|--:|---|
| Quaymark at 800,000, as above | 39; 115 | 1,910, from 2,140 | The hottest `gate` and `berthing` by 50 s, and the hottest `manifest` by 3 |
| `keyed` at 1,000,000 | 42; 101 | 2,390 | Three partitions by 15 to 35 s |

The connectors that fell 50 s behind had been moved to [a slow processor that the balancer took for a usual one](balancing.md#a-slow-processor-and-a-crowd-of-small-parts).

## With that balancer, and a fairer share of a full thread

**Question.** Does any connector still fall behind for good? And what are the longest waits on these machines when the hottest leader is killed, cut off, or returns, and does `tenfold` hold 400,000?

One cluster ran 17b76b68. Its hosts were quiet, and took a tenth of a core from the mean machine, so it cannot be compared with the runs above. All of each rate completed, and none was held.

| Workload | Offered | Measured, s | Typical put | Slowest 1% | Mean machine's cores: computing, sending, lost, idle | Packets a second | Why the last were last |
|---|--:|--:|--:|--:|---|--:|---|
| Quaymark | 800,000 | 50 | 33 | 1,950 | 0.43, 0.60, 0.13, 0.81 | 4,570 | More work: the hottest `manifest` stayed 1 to 2 s behind. `clearance` had a p99 of 319, and `gate` 104 to 131. |
| `keyed` | 1,000,000 | 60 | 35 | 144 | 0.52, 0.66, 0.10, 0.68 | Not kept | One `dispatch` partition fell 3 s behind for 15 s. `clearance` had a p99 of 172, and `manifest` 75. |
| `keyed`, again | 1,000,000 | 600 | 34 | 108 | 0.50, 0.69, 0.10, 0.68 | Not kept | Several times a connector fell 1 to 3 s behind for 5 to 10 s. The worst client's p99 was 1,270. `clearance` had a p99 of 124, and `manifest` 87. |
| `tenfold` | 400,000 | 40 | 64 | 10,748 | 0.52, 0.85, 0.19, 0.42 | 9,820 | The machines are full of packets, so a commit takes 26. The hottest `clearance` stayed 10 s behind, and the median load machine's typical p99 was 173. |

A far put to `gate` now has a median of 49 to 53, and `clearance` sets the typical second's p99. Its 22 ms for the votes [cannot be saved as `gate`'s were](../docs/internals/ballots.md).

The faults hit Quaymark at 400,000. Each cell is the longest wait in one fault, and without faults a second's longest was about 120, with peaks of 300 to 700 a few times a minute.

| Fault at the leader of the hottest | `manifest` | `clearance` | `gate` | Target |
|---|--:|--:|--:|--:|
| Kill | 303 | 651 | 381 | 400 |
| Cut off | 606 | 709 | 1,761 | 900 |
| It has restarted, and takes its shard back | 260 | 660 | 170 | 300 |
| The cut has healed, and it takes its shard back | 105 | 270 | 397 | 300 |

The elections took 70 to 100 ms after a kill, and none came without a fault. In the misses the new leader then fell further behind for 2 to 4 s.

## Twice the machines

**Question.** With partitions, no connector is too hot for one machine. Does twice the cluster then bear twice the rate, or does something grow with the cluster: the peers of each machine, the balancer's work, or the chance that some machine is slow?
This takes 160 two-core machines under `keyed` at 2,000,000.

**It bears the rate, and not the p99.** A machine did the same work as one of 80 at 1,000,000, so nothing grew with the cluster. Both runs are of d0d370b7, on one cluster whose hosts were busy.

| Load machines | Measured, s | Completed | Typical put | Slowest 1% | Mean server's cores: computing, sending, lost, idle | Packets a second | Mean load machine's cores lost, of 4 |
|---|--:|--:|--:|--:|---|--:|--:|
| All 84 | 120 | 1,991,000 | 48 | 16,908 | 0.46, 0.55, 0.27, 0.70 | 3,720 | 0.86 |
| The 57 that had lost least | 150, half with the balancer off | 2,000,000 | 44 | 2,425 | 0.43, 0.56, 0.29, 0.69 | 3,900 | 0.56 |

The last were last because of slower machines. In the first run, three of the four load machines with the longest waits were among the eight that lost most, about two cores throughout.
In the second, a load machine's p99 for a second followed what its host took from it:

| Cores lost by the load machine | Seconds | Their median p99 | Share with a p99 over 250 |
|---|--:|--:|--:|
| Under 0.5 | 2,595 | 93 | 6% |
| 0.5 to 1 | 865 | 104 | 7% |
| 1 to 2 | 685 | 122 to 135 | 14% |
| Over 2 | 130 | 221 | 47% |

The first row is the servers' part: one in ten of them lost 0.7 of its two cores or more.

**Wrong guess:** that the balancer's 150 to 290 moves a minute did more harm than good. In the 75 s before it was turned off, 4 to 13% of the load machines' seconds had a p99 over 250. In the 75 s after, 11 to 25% had.

## Release 0.6.0

**Question.** [What does the release hold](release-on-small-machines.md#release-060-on-80-machines) for ten minutes, and what do faults cost it?

This cluster's hosts were quiet, and its machines quick: a commit took 10 ms, against 16 to 17 on the 160. So the gain over the runs above is **not shown to come from the code**.
The runs are of a7bede42. After the first, the load came from the 33 to 45 machines of 48 that had lost least to their hosts in the run before.

| Workload | Offered | Typical put | Slowest 1% | Slowest 0.1% | Mean machine's cores: computing, sending, lost, idle | Disk busy | Packets a second | Why the last were last |
|---|--:|--:|--:|--:|---|--:|--:|---|
| Quaymark, for 60 s | 700,000 | 26 | Not merged | | 0.43, 0.54, 0.09, 0.88 | 14% | | One result could not be fetched. No second of any other load machine had a p99 over 354. |
| Quaymark | 800,000 | 27 | 79 | 255 | 0.42, 0.52, 0.13, 0.88 | 12% | 4,450 | Waiting for others: `clearance` and the far puts to `gate` had a p99 of about 100, and the uncut connectors 55. A client of `clearance` had 412, so the rate is not *held*. |
| Quaymark | 1,000,000 | 30 | 1,163 | 4,358 | 0.43, 0.55, 0.12, 0.86 | 11% | 4,810 | More work: the hottest `manifest`, at 87,000, was up to 4 s behind after the warm-up, and the hottest `clearance`, at 55,000, up to 5 s near the end. |
| `keyed` | 1,500,000 | 35 | 126 | 672 | 0.53, 0.66, 0.12, 0.65 | 11% | 5,950 | Waiting for others: `clearance` had a p99 of 171, and `manifest` 93. |

A run of `keyed` at 1,200,000 was lost: the cluster's time ran out before its results were fetched.

| | Measured | Limit, [as counted above](#quaymark-at-800000) | Ratio |
|---|--:|--:|--:|
| Puts a second that 80 machines complete | 1,500,000, with a third of their time idle | About 1,700,000 | 0.9 |
| Typical put at 800,000 | 27 | 14 | 1.9 |
| Slowest 1% at 800,000 | 79 | 30 | 2.6 |

[What stands in the way](#what-stands-in-the-way) has not changed. At 800,000 the busiest machine already sent 93 MB/s to its peers, which is the most that one has been seen to send.

**Faults,** at 08eb5ad0 under Quaymark at 400,000. All machines first lost power. Half of the shards had a leader 10 s after the start, 90% after 14 s, and the last after 23 s.
The kills came 80 to 130 s after that, and cost 565, 639 and 462. That is no better than before the drill had far writers, but these servers were colder. By the time of the cuts the balancer had moved the hottest parts elsewhere, so those say little.

## Before the speed work of 0.7.0

**Question.** Which clients keep 800,000 from being held on 80 machines, and what do their connectors wait for in those seconds: an uplink, a slowed machine, or a move?
One machine has neither uplinks nor hosts that slow one server at a time.

The hosts were busy. Load came from 45 four-core machines in the first run, and then from the 36 that had lost least. No run had a violation, and each completed its rate.

| Build and workload | Measured, s | Typical put | Slowest 1% | Worst client's p99 | Mean machine's cores: computing, sending, lost, idle | A commit |
|---|--:|--:|--:|--:|---|--:|
| 0c147999, Quaymark at 800,000 | 150 | 34 | 446 | 2,556 | 0.42, 0.48, 0.21, 0.86 | 12 |
| The same, with the balancer off after the warm-up | 120 | 38 | 983 | 3,555 | | |
| 781bf7b5, `keyed` at 1,200,000 | 100 | 46 | 1,778 | 5,931 | 0.52, 0.54, 0.25, 0.68 | 17 |

**The last were last because a few machines were full while the others idled.** In the first run the median load machine's p99 for a second was about 65, and the tail came from episodes of 2 to 8 s.
Under `keyed`, the same six machines had only 0.2 to 0.4 of a core idle for one to two minutes, and their commits took 35 to 80. Their hosts mostly took under 0.3 of a core from them.
The balancer made 593 moves in that run and did not relieve them, since it evened out a cost that it worked out from traffic.

**Wrong guess:** that the balancer's moves caused the episodes, since it made 574 in the first run and moved the hottest `clearance` nine times. Without it, connectors stayed 1 to 3 s behind for 10 to 40 s.
The load machines' hosts explain little: 4% of their seconds had a p99 over 250 when the host took under 0.4 of a core, and 8% when it took over 1.6.

At 400,000, kills of the hottest leaders cost 232 (`manifest`), 348 (`clearance`) and 926 (`gate`). Seconds without a fault had waits of 300 to 800 a few times a minute.

## Halfway

**Question.** Do a balancer that goes by connectors' waits, forwarded cargo and emptied sockets end those episodes? And what breaks when a site is cut off at the peak, or all power is lost?

One cluster ran two builds that merged the changes then under way, so they have no commit on main.

| Workload | Typical put | Slowest 1% | Mean machine's cores: computing, sending, lost, idle | Why the last were last |
|---|--:|--:|---|---|
| Quaymark at 800,000, for 120 s | 36 | 4,227 | 0.48, 0.50, 0.31, 0.68 | More work: the hottest `manifest` fell 10 s behind in the warm-up, and gained only 5% a second. One of its followers had lost 0.8 of a core, so the other fed three or four readers, with 110 to 150 MB/s. |
| `keyed` at 1,060,000, for 60 s | | 55 to 80 in the median load machine's usual second | 0.59, 0.53, 0.13, 0.73, with a catch-up before it | |

`clearance` was no longer the tail: its p99 was 151, against 827. The balancer made about five moves in 10 s, against twenty.

Three of the second run's 36 load machines could not deploy, so it lacked their share, and its results could not be merged. The others had no refusal or unknown outcome, and drained.

| Fault under `keyed` at 1,060,000 | What followed |
|---|---|
| One site's 26 servers are cut off for 15 s | The rate went on. The longest wait was 5.5 s, just after the cut healed. Single connectors were 2 to 4 s behind for 40 s more. |
| All 80 lose power | Puts completed again 7 s after the servers were started, and at up to 1,620,000 a second. Most load machines had caught up 40 s after the cut, and a few were still 20 to 35 s behind. |

## After the speed work of 0.7.0

**Question.** Does this build hold Quaymark at 800,000 and `keyed` at 1,200,000 for ten minutes? What does a kill of the hottest leaders cost at 400,000? And what breaks under overload, or when a whole site with its clients is cut off?

One cluster ran b4c1308e2. Its hosts were quiet, as in [the runs of 0.6.0](#release-060), so compare it with those, and not with the two busy clusters above.
For the ten-minute runs, load came from the 36 machines of 45 that had lost least to their hosts.

### Quaymark at 800,000, for ten minutes

**It was not held, by one writer.** No run had a violation.

| | 0.6.0 | Now | Limit | Ratio |
|---|--:|--:|--:|--:|
| Typical put | 27 | 26 | 14 | 1.9 |
| Slowest 1% | 79 | 70 | 30 | 2.3 |
| Slowest 1% of `clearance`; of its worst client | About 100; 412 | 76; 124 | | |
| Slowest 1% of far puts to `gate` | About 100 | 69 and 76 | | |
| The worst client's p99, where 250 is allowed | 412 | 782 | | |
| MB/s that the busiest machine sent to peers | 93 | 73 | 60 to 97 | |

The limits are [counted as before](#quaymark-at-800000). The median load machine's p99 for a second was 52.

| Phase, in seconds from its start | Half of the machines are done | 90% | The last | Why the last was last |
|---|--:|--:|--:|---|
| A new server leads its shard | 14.0 | 14.2 | 14.4 | All wait for the eightieth to join. |
| The 156 connectors are deployed | 0.3 | 0.6 | 0.8 | Five load machines heard of it only 28 s later. The cause was not found. |
| A load machine's typical wait is under 200 ms for the rest of the warm-up | 0 | 0 | 0 | These servers had already run at 400,000. |

| Cores of a server's machine, of 2 | Mean | Median | 90% | Most |
|---|--:|--:|--:|--:|
| Computing in the server | 0.44 | 0.44 | 0.59 | 0.63 |
| Sending and receiving: the kernel and the tunnels | 0.51 | 0.51 | 0.65 | 0.71 |
| Waiting for the host | 0.11 | 0.07 | 0.27 | 1.05 |
| Idle, waiting for messages | 0.89 | 0.88 | 1.09 | 1.71 |
| *The server's threads that wait for a core* | 0.28 | 0.26 | 0.42 | 0.57 |
| *Share of the time with the disk busy* | 0.21 | 0.21 | 0.27 | 0.49 |
| *MB/s sent to peers; to clients* | 14; 16 | 11; 13 | 26; 30 | 73; 76 |
| *A commit, in ms* | 9 | 8 | 13 | 19 |

**The last was last because of a slower machine.** Until second 585 no put had waited a second. Then the host of one follower of the hottest `manifest` took 1.1 to 1.2 of its two cores.
The other follower had to feed all four readers, with up to 138 MB/s, and commits took 35 to 44 in place of 13. The writer stayed about 0.8 s behind for the last 15 s, which is over 1% of its puts.
Every writer to the other kinds of connector had a p99 under 125. The balancer made 153 moves in the ten minutes.

### `keyed` at 1,200,000, for ten minutes

**It was not held.** The typical put took 34, the slowest 1% 110, and the worst client's p99 was 549. The longest wait was 1,974, and the median load machine's p99 for a second was 78.
The mean machine computed for 0.54 of a core, sent and received for 0.60, lost 0.16 and idled for 0.67. A commit took 13.

No one kind was last: the p99 was 98 for `manifest`, 119 for `clearance`, and 151 for the farthest `gate`. Six times a connector fell 1 to 2 s behind for 2 to 5 s.
The hosts had become busier, and took over a core from six of the 36 load machines.

### Kills at 400,000

Each server was started again 6 s after its kill. The target is 400.

| The killed server led a part of the hottest | Longest wait | Why |
|---|--:|---|
| `manifest` | 257 | |
| `clearance`, at site a | 256 | |
| `clearance`, at site b | 522 | |
| `gate` | 971 | Its successor was slow and had a `clearance` of its own. It stayed behind for 4 s, until the balancer had relieved it. |
| The first `clearance`'s server takes its shard back | 1,368 | It [skipped its drill](relief-by-need.md), since a shard that leaves its shares out of its log looks idle. |

### Pushed until it breaks

[The manual](../docs/real-machines.md#a-sites-cut-and-power-loss) has a site's cut and a loss of all power, at 1,200,000. Nothing was lost, and no operator was needed.
**What broke is the share of those that are behind.** While the others caught up at 1,400,000 to 1,650,000, the hottest `dispatch` and `berthing` fell further behind, from 16 s to 25 and 33.
Their steps are dear, and [parts that are behind get equal time](first-frame.md#what-stands-in-the-way), which is the likely cause. It was not isolated.

Offered 2,000,000 for 40 s, the same machines completed 1,976,000, with a typical put of 78 and no violation. A few connectors fell up to 33 s behind.
That is more than the 1,700,000 that was [counted as their limit](#quaymark-at-800000), so that count is too low: a packet carries more at this rate.

### What stands in the way now

- **A hot shard cannot leave a slowed follower quickly.** The hottest `manifest` needs both followers to feed its readers, and nothing moves a copy. That alone kept 800,000 from being held.
- **The successor is not chosen.** It is whichever follower wins the election, however slow or busy. On 32 cores, [the first second after a kill](first-frame.md#what-stands-in-the-way) is no quicker than with 0.6.0.
- **Packets.** The kernel and the tunnels still take more than the server does: by [a fit of the samples](waits-between-servers.md#what-stands-in-the-way-on-80-machines), 61 µs for a packet with data.
