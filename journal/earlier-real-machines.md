# Earlier figures from separate machines

These figures are of release 0.2.0 or earlier, from virtual machines whose traffic goes through tunnels on their own cores. Unless stated, each server machine had
2 AMD EPYC cores, 8 GiB and an ext4 disk, on JDK 25. Load came from 8-core machines, three at each site for 80 servers and otherwise one. None of them used
more than 1.5 cores at 300,000. "Three sites" means round trips set to 4, 10 and 12 ms. TLS and fsync were on, settings were the defaults unless stated, and seeds were new.
**No run that was checked had a violation.** Times are in ms unless marked.

Speeds vary between runs: at most times, one or two of 80 machines lost nearly a core to their hosts. New servers need a minute of load before their waits settle.

## Quaymark on 80 machines

[Workloads](../docs/workloads.md#the-report) defines *held*. These runs are from one cluster at three sites, each after 60 to 80 s of warm-up. At 300,000 the mean server takes 0.44 of a core,
and its machine 0.95.

| Offered | Commit | Measured for | p50 | p99 | max | Held |
|---|---|---|---|---|---|---|
| **300,000** | 1f77b96 | 60 s | 29 | **75** | 295 | Yes |
| **300,000** | 1f77b96 | **10 minutes** | 29 | **93** | 836 | No: the worst client's p99 was 627 |
| 480,000 | 45d32f6 | 30 s | 33 | 12,059 | 13,828 | No: 476,000 completed |

So 300,000 is **not held reliably**: of three more runs of 60 s, with [earlier settings of the balancer](balancing.md#on-80-real-machines), one held. In the 10 minutes no leader
changed by mistake, and the balancer made 291 changes as machines lost and regained processor time, which **misses** the target of one a minute.

**What stands in the way of 600,000** is the hottest connector that is cut across the sites. At 300,000 it falls behind now and then. At 480,000 it is offered 28,000 puts a second and passes about 24,000, while the
median second of the load machines has a p99 near 75. Its coordinator takes in each item and sends it to two copies and two other sites. That server then takes 0.76 of a core, and
its machine's tunnels about as much. Alone on twelve machines it just passes 26,000, whatever the size of its buffer. A part is never split, so more machines do not help.

With `--reshuffle 60s` at 240,000 (1f77b96), the longest waits after four changes were 762, 428, 214 and 578. Each time, the median load machine's p99 was under 100 within 8 s. That run
and the one with site cuts below were stopped before their final checks.

## When a machine fails

Quaymark ran at 240,000 on the 80 machines (45d32f6), and each fault hit the machine that led the hottest connector. It returned after 6 s.

| Fault | Longest wait of a put | Target | When it returned; the target is 250 |
|---|---|---|---|
| kill -9 | 272 | 400 | **287** |
| kill -9, and its disk is emptied | 170 | 400 | 224 |
| SIGSTOP | 545 | 800 | 192 |
| Cut off, twice | **901**, 627 | 800 | 221, 177 |
| What it sends is lost | **1,753** | 800 | **995**, with the backlog still being cleared |

A new leader served within about 0.6 s each time. The longer waits are the backlog, which is cleared slowly by a leader that is far from the clients, or, in the last row, that had itself
restarted 30 s before. p99 was then over 100 for 4 and 11 s.

| Fault, at 1f77b96 | Longest wait of a put | Target |
|---|---|---|
| One site's servers are cut off for 10 s, at 120,000, twice | 872, 876 | 1,200 |
| They return | 373, **512** | 400 |

## Power loss

A cut kills the server without closing its connections, and drops the writes that it had not synced. All 80 machines were cut twice under Quaymark at 60,000 (45d32f6), and the
servers were started again 3 s later. Nothing acknowledged was lost or doubled. Nor was it when two single machines were cut at 240,000.

The first answers came 6 s after the start, and the last shard had its leader after 10 s, which **misses** the target of 6 s for all ports. The longest waits were 19.0 and 16.4 s, since
cold servers must then clear the backlog.

## How the rate grows

Quaymark at three sites, with one run of 60 s each, at 64c3fa3. Release 0.1.0 ran at the same time on twelve other machines, which lost somewhat more time to their hosts.

| Machines | Offered | p50 | p99 | Worst client's p99 | Cores of the mean server | Held |
|---|---|---|---|---|---|---|
| 12 | 30,000 | 40 | 103 | 203 | 0.51 | No |
| 12, with 0.1.0 | 30,000 | 50 | 170 | 285 | 0.60 | No |
| 12 | 60,000 | 41 | 123 | 232 | 0.56 | No |
| 12, with 0.1.0 | 60,000 | 51 | 152 | 245 | 0.65 | No |
| 40 | 150,000 | 37 | 93 | 257 | 0.51 | No, by the worst client |
| 40 | 210,000 | 35 | 92 | 367 | 0.52 | No, by the worst client |

So the targets for 12 machines, 60,000 held on 0.4 of a core, are **missed**. There each machine serves 100 services and pays for every message, whatever it holds: about 2,000
sends and 2,000 receives a second, with the tunnels competing for the same two cores. A cycle of the loop then takes about 10 ms, and a step across sites needs several in a row.

## A thousand servers

This section and the next two were measured with release 0.1.0 or builds before it.

12 or 13 servers ran on each of 80 four-core machines at three sites (a build close to 8b54286), with `--machine` and `TIDELOCK_SERVERS_PER_MACHINE`. The cluster made
[one shard for each machine](../docs/three-sites.md#many-servers-on-one-machine), so **80 servers led a shard and nearly all the others were in reserve**.
It was healthy 75 to 100 s after the start.

| Quaymark at 60,000 | Result |
|---|---|
| The first run: 60 s, after 40 s of warm-up | Held: p50 27, p99 53, max 109 |
| The next: 175 s, with the three events below | Held: p99 72, and no other change of leader |
| kill -9 of a machine's servers. Their copies began to be replaced 59 s later. | Longest wait 473 |
| One site's servers are cut off for 30 s | 1,270 |
| Their shards are handed back | 518 |
| Another cluster, with `--cores 0`, and so 1,000 shards | **Not held**: 57,500 completed, p50 109, p99 33,800 |

| Idle, 40 s after the load; medians | Resident | Of a core | The aim of 150 MB and 1% |
|---|---|---|---|
| 905 servers in reserve | 131 MB | 0.33% | Met |
| 82 servers with copies | 351 MB | 2.4% | **Missed**: the heap is kept for the next load, and heartbeats set how soon a failure is noticed. |

## The corridor

`examples/hard/corridor.yaml` ran at 10,000 puts a second on 41 machines at one site (a build close to e0f564e). The median round trips of a TCP echo over the
40 hops added up to 102 ms, so with a commit the floor is about 107.

| What crossed the 40 hops and back | p50 | p99 | p99 over the floor |
|---|---|---|---|
| `corridor`, seven runs | 136 to 167 | 172 to 217 | 1.6 to 2.0, which **misses** the target of 1.5 |
| The same with items of 64 bytes instead of 512 | 119 | 145 | 1.36 |
| The corridor's bytes through a bare TCP relay, with no commit | 109 | 130 | 1.21 |

The servers hold a step for about 9 ms of the whole trip. The rest is batching at the ends, and items that queue in the tunnels. Four-core machines did no
better. [The journal](corridor.md) has the designs that were tried.

## The installation guide

[Three sites with TLS](../docs/three-sites.md) was followed on three of the 8-core machines, from the release archive to a put with a
service's token, with a kill -9 between the put and the take. Those machines do not boot with systemd, so there the unit's command was
run directly. The unit itself ran on three emulated guests (QEMU, Debian 12, systemd 252), installed by the same guide. It started at boot,
restarted after a kill -9 and a crash of the JVM, handed its shards over on `systemctl stop`, and could write neither its program nor its
credentials. A buffered item outlived a power cut of all three. Emulation is too slow for timings.
