# Overload, peak rate and light load on `handoff`

All runs have three servers and the load on 12 cores, with 10 s of warm-up and 15 s measured (8 s at light load). Unless stated they are
single runs on an otherwise idle virtual machine. Rates are thousands of puts a second, and times are in ms. No run had a violation.
The figures to quote are [kept apart](earlier-figures.md).

## Why overload collapsed

Offered 280, 202b31a completed 112, with 4.7 cores in the servers' collectors. Four fifths of that was kernel time. The collector's log
and a histogram of the heap, on a busy machine, showed a loop:

1. A backlog queued inside the servers: about 500,000 values and 200,000 waiting puts on one, in records of 1 to 2 MB.
2. So half of each young generation survived and was promoted. One heap grew to 8 GB, of which 450 MB was live.
3. Every promoted byte landed on a page that had never been touched, which a virtual machine backs slowly. That added to the backlog.

The limit of 128 MiB of waiting puts had kept the heap from filling, but it is two seconds of work.

| Where to keep the queue | Verdict |
|---|---|
| In the server, under a smaller limit | Not built. A blocked port would then leave its stream unread, with its `cancel` and its timeouts. |
| In the client, under a fixed window | Not built. The hottest writer needs 1 MB in flight, and 64 of those are already too much. |
| In the client, under a window that follows the wait (`Flight`, 3778c64) | Chosen. The client knows which puts are out of time, and sends those regardless. A failover repeats only what was in flight. |
| In the sockets, once a shard is 2 MiB behind or has 8 MiB uncommitted (4033bd5; before, 16 and 32) | Chosen too. Each client's least window adds up, and the Python and TypeScript clients have no such window. |

| Connectors | Offered | Code | Completed | Cores in the servers' collectors |
|---|---|---|---|---|
| 64 | 280 | 202b31a, the machine's first run | 112 | 4.7 |
| 64 | 280 | 09ca73a | 261 | 0.8 |
| 64 | 600 | 202b31a | 243 | 2.3 |
| 64 | 600 | 09ca73a | 360 | 1.6 |
| 64 | 700 | b41c5d7, young generation of 384 MB | 389 | 1.2 |
| 64 | 700 | The same with the shorter queues in the shard | 396 | 1.1 |
| 400 | 700 | b41c5d7, 384 MB | 149 | 3.6 |
| 400 | 700 | The same with the shorter queues | 336 | 1.4 |

The second run of each pair may have gained from pages that the first had touched.

The load generator was part of the loop, since it made 32,768 puts for each writer before it paused. It now pauses when its writer is
backlogged, and still counts each wait from when the put was due. My first `isBacklogged` was false just after every answer, so the
generator filled its window anyway; its collector's log showed that (b41c5d7).

### Is the least window too small?

Quaymark at 280 on one machine kept a backlog from its warm-up for 20 s or more, with nine cores idle and no thread over 61%. A hot writer whose answers are late
for other reasons falls to the least window, 512 KiB, so that was raised to 4 MiB for a trial at 7b6709c and fd44dd8.

| Case | 512 KiB | 4 MiB |
|---|---|---|
| Quaymark at 260 on one machine, p99, while the host took a sixth of the processor time | 16,384; 14,286 | 10,354; 12,648 |
| The same, on a quieter host | 130 | 109; 86 |
| Quaymark at 240 on 80 machines, p99 | 7,963; 74; 93 | 6,193; 770; 90 |
| `handoff` at 320, p99 | 177; 103; 88 | 370; 99; 77 |
| `handoff` at 600, completed | 420; 422; 425 | 430; 402; 460 |
| Its p50 | 827; 444; 700 | 1,466; 757; 1,032 |

One more run with 512 KiB had 17,563 on a busy host, beside the quiet 109. The host took 27 s from the run of 130 and 1 to 3 s from the other two, so the one row that
shows a gain is in doubt. The larger window also lengthens everybody's wait under overload, so it was not kept.

## The peak

| Attempt | Commit | Offered | Completed | p99 |
|---|---|---|---|---|
| Untimed takes share one object, outcomes lie in pages, and the window above | 09ca73a | 280 | 261 | 9,110 |
| A young generation of 384 MB instead of 192 | 09ca73a with flags | 280 | 280 | 70 |
| The same, forgetting outcomes by the page | b41c5d7 with flags | 340 | 323 | 6,554 |
| The same without G1's concurrent refinement | b41c5d7 with flags | 340 | 329 | 4,112 |
| Refinement again, shorter queues, and one task for a session's answers | b911659 with flags | 340 | 362, catching up | 4,817 |
| The same with deeper inlining (9 levels, not 5) | b911659 with flags | 340 | 345 | 1,221 |
| The same with the JVM's own inlining | b911659 with flags | 340 | 295 | 14,287 |
| Shallow inlining, and 768 MB | b911659 with flags | 340 | 340 | 91 |
| Shallow inlining, and 192 MB | b911659 | 300 | 302 | 216 |

**The wrong guess** was that copies of the value were the cost. Values are two thirds of what a server allocates, but the profile of
each thread is flat, and is mostly cache misses. What counted was how often the items in flight were copied by a collection. The log
holds each value once already, so its format was left alone.

The size kept is a share of 2,304 MB for a server with four cores or more, and the heap no longer changes size at every burst, which moved the
young generation to fresh pages. On Quaymark at 80 (9 servers, 32 cores), p99 was 58 and 60 with those flags and 67 with the old ones.
With them, seed 2 completed 306 of 340 and seed 3 all of 380, each with two cores idle, so the busiest shard's thread is probably the next limit.

Some of the loop remains on a machine whose memory has never been used. There, 800 offered completed 357 with 2.2 cores in the
collectors, and one second fell to 213.

Deeper inlining saved a tenth of the engines' time but nearly doubled the compiler's, so it was not kept.

## Light load

Time stamps at each thread, taken at 300 puts a second, gave these medians from when a put was due (09ca73a, a moderately busy machine):

| Stage | µs | Threads woken |
|---|---|---|
| The generator's timer fires, and the client sends | 120 | 1 |
| The server reads the put, and the engine cuts a record | 278 | 2 |
| Raft sends it | 174 | 2 |
| A follower has it at its disk | 313 | 4 |
| Write and fsync | 364 | |
| The leader hears, commits and applies | 326 | 4 |
| The answer reaches the caller | 247 | 3 |
| In all | 1,822 | 16 |

Waiting takes cost nothing: they are granted ahead. The disk is a fifth, and the rest is spread over 16 threads in turn.

| Attempt | Commit | p50 |
|---|---|---|
| None, on three machines | 202b31a, 92ac3c2, b911659 | 1.66, 1.90, 2.61 |
| The network's thread takes the turn, and the commit's thread answers | 92ac3c2 | 1.89 |
| Raft's messages are handled on the network's thread | 92ac3c2 | 2.01 |
| The engine's thread appends to Raft's log itself | 92ac3c2 | 1.94 |
| All three | 92ac3c2 | 2.02 |
| Compiling after a tenth of the usual calls | A flag | 1.81, 1.52 |
| All four | 92ac3c2 with the flag | 1.54 |

I had expected each hand-over to be worth 60 µs. No gain showed above the noise, and two of the three changes can block a thread that
must not block, so they were removed (597166b). The flag was not kept either, since it means more compiling after a failover and its gain is
in doubt: 90 s of warm-up, which should do the same, left the median at 1.92 (936beae). Filling log files with zeros first was probed and not built: a small write and fsync took 0.33 ms against 0.36.
