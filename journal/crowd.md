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

With the quick compiler and before any deploy, a server in reserve met the aim. One with copies **misses** the 1%, and is at the limit for memory. What is left is waking up, at about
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
| C2, G1 (50c45e6, kept, and [made smaller](#a-heap-that-follows-the-servers-lot)) | 40 | 144 s | 133, and 71 in a second run | 169 to 175 MB, 0.5%, after the load |

Only the last had a second run without faults, so the comparison is not a clean one. G1 was chosen because the serial collector stops a working server
for each full collection. Holding the rate was a requirement and 150 MB an aim. Under `up` every server has a shard, so there C1 and the serial collector stay.
`up` says so in the environment. One set of flags for both was not measured.

## A heap that follows the server's lot

With C2 and G1, a server in reserve missed the aim, and working servers began with a 32 MB heap that grew under their first load. All runs here had 6 to 39
servers with the flags of 13 a machine, on four cores of a shared machine at a load of 15 to 200. Memory repeats to within 3 MB on the new flags; times do not repeat.

After Quaymark, a server in reserve had 199 MB. Only 12 MB of its heap was live, of which the jars' directories were 3 and the catalog about 2, since it
holds layouts and no plans. **Wrong guess:** that the catalog was large.

| Resident, in MiB | Before | Now |
|---|---|---|
| Class archives and the JVM's library, all shared | 83 | 82 |
| Heap | 39 | 17 |
| malloc and metaspace | 46 | 27 |
| Compiled code | 11 | 6 |

Variants ran side by side in one cluster, one server each, and were read after Quaymark.

| Attempt | MB | Kept |
|---|---|---|
| Before | 199 to 207 | |
| `HeapSizer`: one full collection when quiet and without copies | 172 | yes |
| and trimming the native heap, which takes 1 to 4 ms | 158 to 161 | yes |
| and compiling a method after 1,000 calls instead of 200 | 150 to 151 | yes |
| and two malloc arenas (371c067) | 148 to 151 | yes |
| and the JDK's certificate authorities not loaded (b3c8320) | 146 to 148 | yes |
| Compiling after 2,500 calls | 4 less | No: failovers run code that is seldom called. |
| Netty's buffers unpooled, or not zeroed | 4 to 5 less | No: it changes the working servers' buffers. |
| No class archive | 24 less | No: 40 MB more are private, so the machine has less. |
| An archive of only a starting server's classes | 21 less | No: the saving is in shared pages, and working servers would load the rest from jars. |
| That archive, with the rest in a second one | up to 3 more | No: scattered uses bring in nearly all of the second. |
| One static archive | 2 more | No. An AOT cache was as large on disk, 73 MB, and was not run. |
| Huge pages | 7 more | No |
| Deduplicated strings; soft references cleared at once | no gain | No |

G1's periodic collection was not tried. It repeats for ever, and cannot tell an idle server with copies, which must keep its heap, from one in reserve.

`benchmarks/crowd 39 3 --rate 2000 --warmup 10s --duration 10s` then gave, in one run:

| Idle | In reserve | With copies |
|---|---|---|
| Before any deploy | 129 MB (61), 0.32% | 173 MB (107), 3.4% |
| After Quaymark | 143 MB (76), 0.24% | 309 MB (247), 3.3% |

A server with copies **misses** both aims. Its heap is left large on purpose. Its processor time is 40 wakings a second on the peer thread (1.1%) and 21 on
the engine's (0.4%), for pulses and for each link's frame every 100 ms, and then a tail of compiling. Both intervals set how soon a failure is noticed, so they
stay. It is 0.2 to 0.7 of a point more than with the old flags, probably since less is compiled yet.

Old and new flags ran alternately, to see what working servers pay.

| Case | Old | New |
|---|---|---|
| Quaymark at 3,000 on 9 servers, which fills the cores: p99 | 247; 1,270 | 223; 1,012 |
| Its three working servers' pauses, in all | 7.1; 9.1 s | 4.0; 5.8 s |
| Their longest | 88; 116 | 177; 164 |
| Their memory afterwards | 491; 497 MB | 354; 352 MB |
| A tenth of Quaymark at 1,000, a machine killed: longest put | 897; 1,065; 1,073; 1,081; 1,327; 1,589 | 467; 721; 856; 893; 2,277; 9,699 |
| All of Quaymark at 1,500, far beyond the cores, a machine killed | 3,949; 3,015 | 6,259; 14,090 |

The runs of 6 to 14 s kept no logs, and their cause is not known. Other work had the same cores, at a load of 42 to 99. In the run of 2,277, the new leader
served after 0.43 s, and no working server paused for more than 90 ms. Two of the six pairs ran at a raised priority. The later compiling was suspected, and
measured alone: the p99 at 1,000 was 59, 25 and 31 with it, and 54, 44 and 60 without. The collection that enlarges a heap took 40 to 260 ms.

## Servers in reserve

Start each with the same `--machine` and with `TIDELOCK_SERVERS_PER_MACHINE` set to their number, which gives each its share of the cores.
The machine then runs one shard for every three cores, and at least one. It gets another whenever its shards hold 2,000 ports, cuts and
fragments each. More shards than that would only make batches smaller.

Its other servers are **in reserve**. They answer clients and hold no copies, until they get a shard or are the best place for a lost copy.
A shard's clients are [limited](../docs/limits.md#memory) by one server's heap, so if you need the memory more than the speed, `--cores 0` gives every server a shard.

No JVM flags are needed. Each server's heap may grow to its share of half the memory, which is 630 MB for 13 servers on 16 GiB. It never shrinks.
With eight or more servers and at most one core each, two more things happen by themselves:

- A server in reserve gives back what it does not use, and keeps about 145 MB resident (measured with a build of 0.1.0), half of it shared with the others. One that gets a
  copy takes its whole heap at once. Each change stops it for one collection of a nearly empty heap.
- The first to start takes some seconds to make an archive of classes that they all share. That needs `flock`, a writable installation,
  and no `TIDELOCK_NO_BUILD`.

`benchmarks/crowd` measures such a cluster.
