# How the client batches

**Problem.** A message costs far more than the operations in it. Against a server that only echoes, and answers each message of
puts with five of its own, the load generator (42ea8f6; 240 handoff connectors, 1,200 connections) used:

| Puts a second | Takes a second | Messages of puts a second | Cores |
|---|---|---|---|
| 60,000 | 240,000 | 27,000 | 4.7 |
| 300,000 | 1,200,000 | 46,000 | 8.3 |

Five times the operations cost 1.8 times the CPU, in step with 1.7 times the messages.

**Choice.** A caller that waits for each answer is never delayed. Otherwise the gap between a session's messages rises with its rate
to 4 ms, or is a third of the cluster's recent latency if that is longer, up to 10 ms: a loaded cluster thus gets fewer and larger
messages, at a bounded share of a wait that is long anyway. Takes go as credits, topped up when half are used. The stock doubles until
that half lasts 200 ms. `done` rides along, or goes within 500 ms.

One connector at 50,000 puts a second, with four readers, against the echoing server (82edb12 with the gap made adjustable):

| Pacing | Messages of puts a second | The readers' messages a second | Cores | p50 |
|---|---|---|---|---|
| None beyond the generator's 1 ms timer | 850 | 33 | 0.84 | 1.1 ms |
| As chosen | 280 | 30 | 0.59 | 3.7 ms |

**What failed.** A comparison on Quaymark at 20,000 (9 servers, three sites) settled nothing. The machine was shared, with load
averages from 54 to 95, and two runs of one setting differed by more than the settings did:

| Longest gap | Generator's cores | Servers' cores | p99 |
|---|---|---|---|
| 0 | 1.8 | 8.5 | 205 ms |
| 10 ms, as chosen (three runs) | 2.2, 1.9, 2.2 | 11.0, 9.2, 10.1 | 105, 134, 82 ms |
| 20 ms, at half the latency | 2.0 | 9.5 | 112 ms |
| The same, and at least 15 ms | 2.0 | 9.7 | 127 ms |

Most of Quaymark's writers put under 100 items a second at that rate, so no tolerable gap gathers much for them. The constants in
`Pacer` are therefore reasoned, not tuned, and deserve a run on a quiet machine.
