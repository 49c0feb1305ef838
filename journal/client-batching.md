# How the client batches

The manual has [today's rules](../docs/internals/libraries.md#batching). This page has the reasons.

**Problem.** A message costs far more than the operations in it. Against a server that only echoes, and answers each message of
puts with five of its own, the load generator (42ea8f6; 240 handoff connectors, 1,200 connections) used:

| Puts a second | Takes a second | Messages of puts a second | Cores |
|---|---|---|---|
| 60,000 | 240,000 | 27,000 | 4.7 |
| 300,000 | 1,200,000 | 46,000 | 8.3 |

Five times the operations cost 1.8 times the CPU, in step with 1.7 times the messages.

**Choice.** A caller that waits for each answer is never delayed. Otherwise the gap between a session's messages rises with its rate
to 2 ms, or is what the [server advises](#one-rule-for-load) if that is longer. Takes go as credits, topped up when half are used. The stock doubles until
that half lasts 200 ms. `done` rides along, or goes within 500 ms.

One connector at 50,000 puts a second, with four readers, against the echoing server (82edb12 with the gap made adjustable):

| Pacing | Messages of puts a second | The readers' messages a second | Cores | p50 |
|---|---|---|---|---|
| None beyond the generator's 1 ms timer | 850 | 33 | 0.84 | 1.1 ms |
| A gap of 4 ms | 280 | 30 | 0.59 | 3.7 ms |

**What failed.** A comparison on Quaymark at 20,000 (9 servers, three sites) settled nothing. The machine was shared, with load
averages from 54 to 95, and two runs of one setting differed by more than the settings did:

| Longest gap | Generator's cores | Servers' cores | p99 |
|---|---|---|---|
| 0 | 1.8 | 8.5 | 205 ms |
| 10 ms, at a third of the latency (three runs) | 2.2, 1.9, 2.2 | 11.0, 9.2, 10.1 | 105, 134, 82 ms |
| 20 ms, at half the latency | 2.0 | 9.5 | 112 ms |
| The same, and at least 15 ms | 2.0 | 9.7 | 127 ms |

Most of Quaymark's writers put under 100 items a second at that rate, so no tolerable gap gathers much for them.

## One rule for load

**Problem.** Two rules lengthened the gap: a third of the session's own wait, up to 10 ms, and the server's advice under
[pressure](pressure.md). The first takes a long wait for a sign of load, so on the idle corridor it added 10 ms for nothing.

Six rules took turns within one run of each workload (f358685, `benchmarks/gaps`), 3 s at a time and three times each, on a quiet 32-core machine.
A cell has the medians of six one-second figures, p50 / p99 in ms. Every rule rises to 15 ms under pressure, and advice counts up to half of the wait.

| Gap by rate | Gap by load | Quaymark, 60,000 | Quaymark, 180,000 | `handoff`, 300,000 on 12 cores | `handoff-cut`, 50,000 | `corridor`, 10,000 | `channel`, 20,000 |
|---|---|---|---|---|---|---|---|
| 4 ms | A third of the wait (before) | 24 / 54 | 25 / 69 | 20 / 66 | 41 / 54 | 33 / 47 | 7.7 / 10.9 |
| 4 ms | None | 21 / 49 | 27 / 83 | 24 / 82 | 39 / 48 | 32 / 44 | 7.8 / 11.6 |
| 2 ms | None | 20 / 50 | 27 / 77 | 24 / 80 | 39 / 46 | 32 / 42 | 6.9 / 9.6 |
| 2 ms | Half a commit | 22 / 52 | 27 / 78 | 16 / 59 | 38 / 47 | 28 / 40 | 7.4 / 9.8 |
| **2 ms** | **A commit** | 22 / 51 | 26 / 75 | 17 / 52 | 40 / 52 | 28 / 39 | 7.5 / 11.8 |
| None | A commit | 23 / 51 | 27 / 71 | 17 / 50 | 40 / 51 | 27 / 36 | 7.3 / 11.6 |

**The wrong guess** was that the first rule could simply go. Without it Quaymark at 180,000 used a core more, and its p99 and `handoff`'s rose:
there the gauge reads little or no pressure, since the machine as a whole has idle cores, but commits are already slow.

**Choice.** The server advises a commit's time, which grows with load and with the distance between copies, but not with the length of a cut.
The gap by rate stays for readers, which follow no advice, and for servers of 0.1.0, which give none.

One-second p99s under one rule ranged by 15 to 40 ms in the Quaymark and `handoff` runs, so differences under 10 ms there are not established.
The last two rows are nearly the same rule at Quaymark's 180,000, and their 75 and 71 against 69 may be a small loss. Under full pressure the
advice is what it was; small machines were not measured again. The [corridor](corridor.md) later added a limit of 32 puts.

With that limit and the other changes up to ae774b1, `handoff` at 300,000 on 12 cores took turns with ddb0321 for 15 s on the same three seeds. Its p99 was 92, 459 and 75 against
11,665 (the machine's first run), 90 and 51. Each held two runs of three, so a small loss is neither shown nor ruled out.

A second look, at 3e7cf06, undid one suspect at a time on four seeds. It found no loss, and no suspect that matters more than the noise. The p99s were:

| Code | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| ddb0321 | 6,782 | 4,112 | 92 | 63 |
| 3e7cf06 | 1,343 | 75 | 46 | 593 |
| Without the limit of 32 puts | 448 | 64 | 40 | 41 |
| Without firing between records | 259 | 454 | 51 | 41 |
| With readers' earlier stock of takes | 3,227 | 165 | 37 | 57 |
| Promoting after 15 collections | 66 | 1,597 | 44 | 49 |
| Seldom counting gRPC's buffers | 174 | 72 | 50 | 479 |
