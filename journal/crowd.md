# Many servers on few machines

## Problem

A thousand servers are to run on 80 four-core machines. With 320 on 40 two-core machines, each idle server took 162 MiB and 3 to 4% of a
core, and Quaymark waited 600 ms at 5,000 puts a second. `benchmarks/crowd` showed the same on one machine (3a096b4, 52 servers on 8 shared
cores): 4.3 s of processor to start, 176 MB and 2.25% idle, and a median wait of 700 ms at 5,000.

Below, "quiet" is a 32-core machine that ran nothing else, with each named machine pinned to four cores, TLS on and no added delay.
"Shared" is one at a load of 20 to 50. Each figure is from one run.

## How many shards a machine runs

Quaymark at 12,000 on 78 servers and 6 machines, quiet, at 8d785f4. Processor is for a whole machine, in cores.

| Shards a machine | Processor | p50 | p99 |
|---|---|---|---|
| 13, one for each server (`--cores 0`) | 3.8 | 84 | 324 |
| 2 (`--cores 0.5`) | 3.0 | 18 | 55 |
| 1 (chosen) | 2.3 | 7.7 | 26 |

The rule is one shard for every three cores, and another for each 2,000 units of load. The first number rests on this table, where one
server used 2.3 cores. The second is a judgement: it keeps Quaymark on one shard a machine from four machines up, and lets a much larger
deployment reach the other servers' memory. Spilling over is tested, but its speed was not measured.

Making every shard and only preferring some was considered, and not built. It keeps 3,000 copies pulsing, and a lost site then needs
1,000 repairs instead of 80. The price of the reserve is that a machine's buffers have one server's heap until load opens another shard.

A server states its share of the cores, and the machine's are their sum. Stating the machine's own count would mislead when servers
are pinned apart. A server that states none always has a shard, so old catalogs and clusters with one server a machine are placed as before.

## What grew with the cluster

These were found by reading and fixed together, so no figure belongs to any one of them.

| What | Before | Now |
|---|---|---|
| Joining | All dial all three founders at once. | Spread over 15 ms for each expected server, to one founder first. |
| TLS handshakes | Checked on the thread that carries heartbeats; given up after 1.5 s and begun again. | Checked on other threads; 8 s more once the socket is open. |
| Deltas of a changing catalog | One built and zipped for each follower. | Versions are handed out in editions, which followers share. |
| Heartbeats | 500 a second at rest, for 1,000 servers. | A fifth as often without copies, and held longer: about 125. |
| A silent catalog leader | Three new handshakes from each server every second or so. | Retries are spread, and use open connections. |
| `status` | The asked server dials everyone, and everyone dials back. | The catalog's leader asks, beyond 64 servers. |
| Each server's steward | Scans every shard each second; saves the view every 5 s. | Scans on news; saves 25 ms later for each server. |
| Review of the copies | Searches every server for each copy. | Only if some server is light enough to matter. |

| Servers, machines | Where | Healthy after | Quaymark deploys in | A site's copies are made again | Longest put |
|---|---|---|---|---|---|
| 78, 6 | quiet, 8d785f4 | 9 s | 5 s | | |
| 600, 48 | quiet, 8d785f4, six machines to each four cores | 70 s, nearly all of it starting JVMs | 10 s | 23 s after the kill, 15 of them waiting | 1,106 ms at 5,000 |

A thousand servers with TLS were run on 8 shared cores, as three founders in processes of their own and one process for the rest of each
site, with no load. `credentials init` took 4 s, and they were healthy in 42 to 51 s. The catalog's leader then took 12% of a core and 270 MB.
Its site was paused, which is 338 servers, and resumed after the repair, with `--replace-after 30s`:

| Code | Repaired | Back | Moves logged | Terms |
|---|---|---|---|---|
| As above | 44 s | 21 s | 218 | 311 |
| Moves that can wait do so while servers are still returning | 47 s | 27 s | 236 | 370 |
| A stand-in copy is listed last | 47 s | 23 s | 182 | 162 |

160 moves are needed. **Wrong guess:** that the rest came from the first servers to return being given every copy. More came from the order of a
shard's copies: a stand-in could be first, so it was handed the lead, and on the return an older copy left instead, once the catalog's leader.
The machine's load differed between these runs, from 30 to 76.

## Idle cost

The aim is 150 MB and 1% of a core. Resident memory counts shared pages in full; the proportional figure divides them among the servers.

| Attempt | Machine | With three copies | In reserve |
|---|---|---|---|
| Before (3a096b4) | shared | 176 MB (153), 2.25% | |
| The reserve, with no pulses and a sleeping steward | shared | 176 MB (153), 2.3% | 162 MB (138), 0.15% |
| Keys read by the JDK, a shared class archive, a small first heap (9d1edf0) | quiet | 151 MB (88), 2.15% | 142 MB (75), 0.16% |
| Groups doze after 10 s (c8b5bf1), measured after 30 s of rest | shared | 150 MB (88), 1.25% | |

A server in reserve meets the aim. One with copies **misses** the 1%, and is at the limit for memory. What is left is waking up, at about
0.2 ms a time in a virtual machine: 25 times a second on the peer thread (0.58%, for pulses, receipts and the catalog's heartbeat), and 0.1%
each for the steward, the pulse timer, the election timers and the heartbeat's threads. All of this is before any deploy. A link across a cut
adds a frame every 100 ms.

For one server with TLS, alone in its cluster:

| Step | Start | Resident | Private |
|---|---|---|---|
| Before, under a profiler | 3.9 s | 196 MB | 168 MB |
| No Bouncy Castle, and no stretching of an empty password | 2.4 s | 152 MB | 126 MB |
| The class archive | 1.7 s | 163 MB | 130 MB |
| The archive at its own address | 1.8 s | 164 MB | 100 MB |
| A first heap of 24 MB (32 was chosen) | 1.9 s | 136 MB | 73 MB |

**Wrong guess:** that the archive was shared already. The JVM moves it to a random address, which writes to its pages. Crowded servers give that
randomness up. One malloc arena, and trimming the native heap, changed nothing.

## Compiler and collector

The same 78 servers with one shard a machine, at 12,000, quiet, at 8d785f4.

| Flags | Start | In reserve | Working server | p99 |
|---|---|---|---|---|
| C1, serial | 1.9 s | 142 MB | 2.3 cores, 244 MB | 26 |
| C2, serial | 3.0 s | 151 MB | 1.8 cores, 439 MB | 25 |
| C2, G1 | 2.9 s | 168 MB | 1.8 cores, 306 MB | 19 |

C2 saves a fifth of the working server's processor, but every server pays for it at the start and in memory, and the launcher cannot know which will
work. So C1 was kept at first. A thousand servers on real two-core machines, at 60,000, reversed that:

| Flags | Machines | Healthy after | p99 of the first run | Idle in reserve |
|---|---|---|---|---|
| C1, serial (e2626b8) | 37 | 123 s | 129 | 130 MB, 0.15%, before any deploy |
| C2, serial | 37 | | 103 | 145 MB while still starting |
| C2, G1 (50c45e6, kept) | 40 | 144 s | 133, and 71 in a second run | 169 to 175 MB, 0.5%, after the load |

Only the last had a second run without faults, so the comparison is not a clean one. G1 was chosen because the serial collector stops a working server
for each full collection. Holding the rate was a requirement and 150 MB an aim. Under `up` every server has a shard, so there C1 and the serial collector stay.
