# One loop for sockets, Raft and the engine

## The problem

Twelve two-core machines held under 20,000 Quaymark puts a second, while a one-thread skeleton that moves the same bytes held 120,000. A put crossed
11 threads in the servers, nine of them at SOFAJRaft's edges, and on these machines waking a thread costs about 400 µs.

## The roofline

For one of twelve servers at 60,000, which is 5,000 puts and 16,000 takes a second, in percent of one core.

| Stage | Work | At best | 080e06c |
|---|---|---|---|
| Clients | About 5,000 messages, at 20 µs within a burst | 10 | 17 |
| Peers | About 3,000 messages and 15 MB, encrypted | 6 | 12 |
| Log | 300 fsyncs | 4 to 12 | 10 |
| Raft | 300 records | 1 | 9 |
| Engine, with two followed shards | 6 µs a put | 3 | 12 to 15 |
| Sum | | About 25; the skeleton takes 23 | 60 to 75 |

The machines' tunnels take as much again as the server, by the packet. So the floor for p99 is the skeleton's: 82, 84 and 91 ms from the three sites on the
machines used here.

## The design

A server has one loop (`ServerLoop`). Each cycle reads the sockets, runs Raft, runs the engines, and flushes once. Only the disk has other threads.
That needed a Raft without threads: see [own-raft](own-raft.md).

**The danger is one long piece of work.** Loading CEL takes over a second, and so can installing a large connector or copying a store. On one thread, that
stops heartbeats and costs the server its shards.

| Option | Verdict |
|---|---|
| Move what is known to be slow to other threads | It misses what is not known: class loading, a cold compiler, a user's expression. |
| A second thread and connection for heartbeats | More connections, and a stuck engine would still stop the server's other shards and its follower copies. |
| The engine on a thread of its own, always | Two wake-ups in each turn, which is the cost to be removed. Tried as `ownThreads`. |
| **Lend the thread** | Chosen. Engines and state machines run on *strands*, inside the cycle. If one stays away for 20 to 40 ms, a standby thread takes the loop over, as Go's scheduler does for a blocked call. The usual case wakes nobody. |

Netty's loops cannot change threads, so `ServerLoop` implements its interface over Netty's own I/O handlers. A strand reaches the loop only through its
task queue, so the interfaces that were safe from any thread stayed as they were.

With more than two cores, clients get threads of their own.

## First result, and the wrong guess

Quaymark at 60,000 on twelve two-core machines at three sites, cold servers, 45 s of warm-up and 20 s measured. One run each.

| | Mean server | Mean machine | p50 at the three sites | p99 |
|---|---|---|---|---|
| 080e06c | 75 | 143 | 83, 82, 84 | 20,447, 18,219, 909 |
| One loop and our own Raft (c89fd85) | 70 | 135 | 76, 56, 79 | 36,700, 3,686, 16,384 |

Both runs began before their clients had connected, and never cleared that backlog, so only the processor times compare. **The guess was that the
hand-overs were most of the cost.** Removing them gave 5 points. A profile then showed 40 points of plain Java on the loop, flat, at several times what
the same code costs in a hot benchmark: each wake-up finds the caches cold. [Cost of a put](cost-of-a-put.md) goes on from there.

## Batching

Rules were switched every 5 or 6 s within one run at 60,000, forwards and then backwards, on the trial branch (c2d11c7 and its first parent). The p99 is the median of
the one-second figures at the three sites. Times are in ms, and processor time in percent of a core.

| Record gap | Readers | Writers | Other | p50 | p99 | Server | Machine |
|---|---|---|---|---|---|---|---|
| 080e06c's rules | | | | 44, 45, 73 | 134, 113, 156 | 62 | 128 |
| 10 | 50 | 15 | The slower follower trails by 25 | 45, 47, 73 | 141, 115, 161 | 60 | 125 |
| 10 | 50 | 15 | And the loop wakes at most every 2 | 51, 54, 85 | 172, 144, 209 | 58 | 119 |
| 10 | 50 | 15 | The same, every 4 | 62, 60, 93 | 195, 160, 202 | 57 | 116 |
| 10 | 50 | 15 | Every 4, with no trailing | 58, 57, 88 | 168, 131, 170 | 57 | 118 |
| 15 | 100 | 20 | Every 5, trailing by 40 | 63, 62, 92 | 141, 124, 159 | 52 | 105 |
| *Another run* | | | | | | | |
| 2 | 100 | 10 | Trailing | 49, 49, 70 | 163, 134, 202 | 70 | 143 |
| 5 | 100 | 10 | Trailing | 46, 47, 63 | 250, 254, 311 | 68 | 136 |
| 5 | 100 | 10 | No trailing | 48, 47, 69 | 162, 153, 194 | 67 | 138 |
| 8 | 100 | 10 | Trailing | 51, 50, 66 | 164, 147, 196 | 66 | 134 |
| When the last commits | 100 | 10 | Trailing | 52, 54, 67 | 157, 132, 178 | 62 | 125 |
| *With a 768 MB young generation* | | | | | | | |
| 080e06c's rules | | | | 43, 46, 62 | 121, 105, 143 | 61 | 129 |
| 10 | 100 | 15 | Trailing; steps fire between records | 40, 42, 52 | 98, 95, 109 | 62 | 129 |
| 10 | 100 | 25 | And frames at most every 3 | 39, 43, 54 | 99, 88, 107 | 58 | 119 |
| When the last commits | 100 | 15 | The loop wakes at most every 1 | 48, 52, 59 | 110, 126, 140 | 59 | 120 |

- **A beat lost.** It saves 4 to 9 points of a machine, but each stage of a step waits half a beat, and a cut step has eight.
- **Trailing gains nothing** that these runs can see, so it is gone.
- **One record at a time** is the simplest rule, but costs 8 ms at the median.
- **Collections mattered more than any of it.** A young generation of 96 MB was collected every 0.8 s for 10 ms, and a cut step needs five servers. At 768 MB
  a pause is no longer and comes every 12 s, with G1 or the parallel collector alike. In the second run one machine also lost half a core to its host, and it was replaced before the third.

So there is one gap (`Pacing`, 58ded21), and records, frames, writers and readers wait 1, a quarter, 2 and 6 of it. The gauge of idle cores stays, as its only
input beside the commit time: the same gap on a machine with cores to spare would only slow closed loops.

## Where twelve machines stop

Quaymark at 60,000, one run each, p99 at the three sites. The skeleton has 82, 84 and 91.

| Design | p99 | Mean server |
|---|---|---|
| One loop, one gap, a large young generation | 105, 104, 122 | 63 |
| Clients on threads of their own | 120, 137, 139 | 65 |
| Flush to peers and the disk before engines and clients (33c4e15), with the first balancer (14a9521) | 126, 158, 147 | 63 |
| The same with the fitted balancer and short pledges (64c3fa3), all sites together | 123 | 56 |
| 080e06c beside that | 152 | 65 |

The runs differ by their hosts as much as by their designs. **The guess was that a loop at 60% has time to spare.** It has none: the tunnel's thread preempts it 3,300 times a
second, so it is busy by the clock on the wall, a cycle takes 10 ms, and a commit 33. Halving the rate gives little (103 ms and 51 points at 30,000), since messages
do not halve. What is left to try is fewer messages: one connection for all of a client process's ports.

## What the rebuild cost in code

Both counts were meant to fall, and both rose. Constants are `static final` numbers and durations with a unit of time in their name or type.

| Main code | 080e06c | 45d32f6 |
|---|---|---|
| `replication` and `net` | 6,093 lines, and SOFAJRaft | 8,539 |
| `engine` | 7,800 | 12,204, with saved requests, moves and fair turns |
| `cluster` | 8,968 | 14,206, with moves, load and the balancer |
| `server` and `client` | 8,071 | 9,634 |
| Timing constants in these | 154 | 221 |

## Threads

A server has one loop. Each cycle reads the sockets, runs Raft and the engines, and flushes. Raft has no thread or clock: messages and ticks go in, and messages and writes come out.

| Work | Runs |
|---|---|
| Writes and fsyncs | On disk threads |
| Engines and state machines | On *strands* inside the cycle. If one stays away for 20 to 40 ms, a standby thread takes the loop over, so heartbeats never wait for it. |
| A busy strand, and clients' sockets | On threads of their own, if the server has more than two cores. With two, only a strand that works for 30% of the time, or [for 10% on a crowded loop](waits-between-servers.md#two-shards-on-two-cores). |
