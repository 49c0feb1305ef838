# Where the time went after the baseline

All runs are single, on a quiet 32-core virtual machine, with 10 s of warm-up and 10 to 12 s measured, through
`benchmarks/local`. They guided the work; the figures to quote are [kept apart](earlier-figures.md). The host took up to 14% of the
processor time in some runs, so differences under a quarter mean little.

## Quaymark on one machine, 9 servers, three sites, 60,000 puts a second

| Change | Commit | p50 / p99 ms | Note |
|---|---|---|---|
| Start | 7b06e14 | 38 / 161 | The JIT compiler took 4.8 cores, 15 s into the run. The engines took 2.3. |
| Only the quick compiler | bc2c84d with a flag | 58 / 183 | Slower code costs more than compiling did. |
| Shallow inlining | bc2c84d with flags | 43 / 130 | The compiler fell to 1.7 cores. Kept. |
| Fewer records and frames | af5e3af | 35 / 134 | Acknowledgements and `done` marks wait 15 ms for company. |
| A young generation of 192 MB | a9b43af with a flag | 23 / 79 | Held. Kept, as 48 MB a core. |
| The same with the parallel collector | a9b43af with flags | 20 / 76 | Not kept: its full collections would look like a failed server. |

**The wrong guess** was that the first half minute was slow because code was cold. Engine threads, which make no system
calls to speak of, were spending two fifths of their time in the kernel. That was the first touch of each page: the
collector grew its young generation through gigabytes of fresh memory, which a virtual machine backs lazily. With a small
young generation the same pages are used again, and the 10 s of warm-up became enough.

At 100,000 a second (6e589aa) the rate completed with a p99 of 244 ms. Then the cost is messages, not steps: gRPC took
6.5 cores on its two sides, Raft and its transport 7, and the engines 2.4. The workload gives each of 1,200 clients its own
connection, so a message carries only a few operations.

## One hot negotiated connector (`handoff-cut`)

It stopped at exactly 16,384 puts a second: 1,024 places in the split buffer, each going round in 62 ms.

| Design | Commit | Result |
|---|---|---|
| A place is reserved when its step is planned | 7b06e14 | 16,400 at most. A place idles for the whole round. |
| Plan on credit that is expected, and bind it at the decision | af5e3af | 16,900. Credit came in one lump, just when no round was in flight, and was not counted. |
| Count it always, and wait 100 ms for it | not committed | Half of all rounds timed out and were voided. |
| Wait 250 ms, and send an eighth of the buffer at a time | a9b43af | 22,000 held with a p99 of 33 ms; about 26,000 when saturated. |

What is left is a place's way round: the writer's commit, the link, the reader's commit and the link back, 26 ms or more, so
39,000 a second at best. Going further means counting waiting takes as places, which must then be revocable when a take
times out. That was not built; [keeping the buffer whole](buffer-beside-a-cut.md) was.

## Forty hops on 41 servers (`corridor`), 10,000 puts a second

| Design | Commit | p50 / p99 ms |
|---|---|---|
| Each hop reads every need, and wakes the engine's thread and the network's | 7b06e14 | 91 / 216 |
| Shares pass unread, and rounds are spaced by 125 µs a hop | af5e3af | 165 / 336 |
| The network thread takes a sleeping shard's turn | a9b43af | Never caught up: first touches of memory again. |
| The same with a 32 MB young generation and the serial collector | a9b43af with flags | 73 / 122 |
| The same with only the quick compiler | 6e589aa | 61 / 117 |

A put crosses 80 hops. A profile of a relay is flat: the engine is a fifth, and the rest is the socket and its library, run
with cold caches by 41 processes on 32 cores.

## Overload

`handoff` at 220,000 on 12 cores (6e589aa) completed only 118,000, with 5.5 cores in the collector. Cold servers had built a
backlog in the first second, and each take's outcome lived on all three copies for up to half a second before its `done`.
Readers now say `done` after 256 KiB, and `bench` climbs to its rate during the warm-up.

## What the final runs added

The figures are [kept apart](earlier-figures.md). No constant or flag was changed for them.

- **Overload was not yet cured** (`handoff.md` has the cure). At e32f62f, `handoff` on 12 cores completed 97,000 of 280,000 a second, and then 320,000 of
  340,000, with the host idle both times. The ramp and the earlier `done` moved the collapse past 220,000 but did not remove it.
- **`handoff-cut` at 22,000** is on the edge. It held with a p99 of 33 ms at a9b43af, and had one of 459 ms at 1ed8ffb.
- **The host matters as much as the rate.** Quaymark's p99 was 108 ms at 80,000 and 95 ms at 100,000 in the next run, with the
  cores kept waiting for 7% and 3% of the time. At 28%, even 60,000 fell 14 s behind.
- **The corridor is still marginal** at 10,000: 90 and 91 ms in runs of 30 s at 1ed8ffb, and 111 ms in one of 15 s at e32f62f.
  Whether the shorter run, the commit or the host made the difference is not known.
- **The peers' sweeps were too narrow.** Three rates around their earlier limits were tried, and neither Kafka nor PostgreSQL
  held any with fsync. The comparison therefore uses Kafka's earlier and better figure.
