# Where a cut put's time goes

**Problem.** On 80 two-core machines, `gate` and `clearance` [set the p99](partitions-on-small-machines.md) while the mean server used half a core. A put to `gate` from site c took 55 to 65 ms, where round trips and commits need under 30.

## The measurement

A [probe](attempts/probe-of-hops.patch) keeps a histogram for each connector and wait. These are 40 s of Quaymark at 800,000 on the 80 machines, with TLS, whose hosts took 0.28 of a core each.
The hubs were at site b. Each cell is the mean and the p99 in ms, weighted by puts. The floor counts round trips of 4 and 12 ms, and a commit of 5.

| Wait | Floor from c | `gate` from c | `gate` from a | `clearance` |
|---|--:|--:|--:|--:|
| In the client's batch | 0 | 11.5; 20 | 11.7; 26 | 3.6; 26 |
| In the server's inbox | 0 | 1.2; 5 | 1.4; 8 | 1.2; 8 |
| Until it is held: the offer, planning and the prepare | 12; none for `clearance` | 31.2; 178 | 26.4; 178 | 2.9; 57 |
| For its pledge | 0 | 0.2; 1 | 0.3; 5 | 0.1; 0 |
| Until the votes are in | 12, for `clearance` | | | 21.8; 65 |
| At the hub: for room, or an earlier round | 0 | 1.5; 26 | 1.5; 26 | 0.6; 4 |
| For the record's gap | 0 | 4.2; 16 | 4.2; 16 | 3.2; 12 |
| For the commit | 5 | 19.1 | 19.1 | 14.3 |
| The vote's way and the decision's | 12, for `gate` | 23.1 | 16.8 | |
| **Sum of the means** | **29; 17** | **92** | **81** | **48** |

The last two waits are differences of means. No put waited for a loan.

- **Each crossing costs about twice its delay.** TCP's own round trip was 10 ms between a and b, and 26 between a and c. On the hubs' machines, the loop waited for a core as long as it ran.
- **The tail is in planning.** Even the hub's own puts to `gate` waited 7.9 ms to be held, and 122 at the p99.
- Frames are a tenth of a server's packets: 311 a second of about 3,150.

**Wrong guesses.** That lapsed pledges made `gate`'s votes late: they cost 0.2 ms. That its steps were dear: with five writers in a turn, all three engines need 2.6 µs for one in `benchmarks/engine`.
And that `clearance`'s 1,024 places slowed its catching up. In simulated time, at 44,000 a second, it made up for a pause of 300 ms at any of its shards within 56 to 115 ms, and no round fell short.

## What was changed

| Cause | Change | Gain by itself |
|---|---|---|
| Four crossings for a put to `gate` | [Ballots](../docs/internals/ballots.md): two | Below |
| `gate` [had one slice in a turn](bugs/busy-connector-starves-on-full-thread.md), which was 3% of a full thread | Busy parts get half | Shown only in a unit test |
| At 350,000 a second, half of a reader's 32,768 takes last 47 ms, and puts waited 50 ms for them | It tops them up after 4,096 | `hot-cut` at 350,000 missed its one run before, and held one of three after |
| A stream that was behind passed the 16 MiB of copies, so its readers' shards logged half of all items. That doubled the writes, and kept it behind. | The coordinator waits for acknowledgements, and a reader's shard defers 6 MiB in place of 3 | In `DeferredSharesTest`, bytes logged for an item of 1,000: 1,630 before, 1,304 and 1,595 with each, 1,161 with both. On 32 cores a stream that was behind wrote 2,300 to 2,600 bytes a put in place of 3,300 to 3,600, **and caught up no faster**. |

### Ballots

| Design | Why not |
|---|---|
| The writers' shard prepares a round whose number the coordinator has given out ahead | Recovery would be as it is. But the planner would have to find exactly those steps, each miss is an abort, and a stream could begin that only by pausing for a round trip. |
| All that is offered counts as voted for, until it is recalled | Every cancel, timeout and resume would need a recall, and a put could fire long after its site was cut off. |
| **A ballot beside the offer, which counts for one search** | Chosen. A miss costs nothing: the round asks for its vote. |

[Early votes](early-votes.md#options) had rejected "an offer is the vote" for takes. Those reasons stand, and do not apply to puts: the ballot is as fresh as a vote, and timed puts get none.

On 32 cores, Quaymark at 650,000 ran for 30 s with the probe, twice each in turn. The host spoiled the first pair, by taking 1.0 and 7.2 cores. The second had:

| p50; p99, ms | `gate` from a | From b | From c | All puts |
|---|---|---|---|---|
| Before | 52; 200 | 61; 210 | 78; 224 | 45; 283 |
| With ballots | 41; 127 | 56; 150 | 59; 154 | 40; 112 |

Only the medians can be put down to ballots, since the first run's p99 came from a `manifest`. On the 80 machines, with `keyed` at 1,000,000, the mean from a put's admission at c to its decision's arrival was 48 ms.
In the table above it is 79, with another workload.

At first a port in a stream stayed pledged for up to 200 ms after its last step. That [broke promise 5](bugs/ballots-hold-dropped-puts.md), and pledges end with their steps again.

The first version let a fold's lane skip no index when a recall settled a put that had left it. The mirror had spent that index, and the client's later puts waited for good. Timed seeds found it.
Of seven rules that were taken out of the engine, 250 seeds caught two. Four more have scripted tests, and the seventh only the model.

## On one machine

32 cores, with three sites. No run had a violation. *Stolen* is the cores that the host took.

| Workload | Commit | Measured | Completed, thousands | p99, ms | Stolen | The disk: ms a write; time discarding |
|---|---|---|---|---|---|---|
| `hot-cut` at 350,000 | e2458914 | 60 s | 322; **350**; 311 | 4,850; **36**; 8,061 | 0 | 0.7, 0.2, 0.9; under 5% |
| At 350,000; at 400,000 | b989907d | 12 s | 307; 325 | 5,177; 3,965 | 0; 0.6 | 0.5; under 3% |
| `hot-keyed` at 900,000 | 7f56484c | 60 s | 683; 902; 909 | 24,117; 680; 2,261 | 3.4; 0.4; 1.1 | 5.0, 2.6, 4.4; 20 to 28% |
| | b989907d | 15 s | 471 | 11,141 | 6.7 | 11.8; 30% |
| Quaymark at 650,000 | c22e5df7 | 60 s | 420; 366; 323 | About 58,000 | 0.4; 8.8; 6.3 | 18, 17, 22; 63 to 96% |

- **`hot-cut` has two states.** Once it is behind, records grow and commits take 14 to 18 ms in place of 8. The hub's engine is then busy for 70% of the time, and completes about 315,000.
- **`hot-keyed` is at the one disk's limit** of about 1.5 GB a second. Its p99 is 50 in the seconds when the disk keeps up.
- **Quaymark's runs were behind by 16 s when their warm-up ended,** on a machine whose disk gave 740 to 920 MB a second, where 1,140 are needed. Another machine had completed the rate an hour before, with writes of 0.8 ms.
  These runs do not show whether the host or a change in between was at fault.

The last two commits had [an attempt](attempts/fewer-snapshots-when-busy.patch) to spare the disk, with at most one snapshot in 5 s. It showed no gain in those runs and lengthens a restart, so it was taken out.

## What stands in the way

| Limit | Measurement | What would lift it |
|---|---|---|
| `clearance` waits for its votes, and then for its commit | 22 and 17.5 of its 48 ms | Logging the round while the votes travel. Its successor would have to commit it unasked, so takes would need ballots, and the hub's own sinks would be bound early. |
| The hottest hub sends each item four times | Its machine is full at 35,000 to 40,000 a second, and it needs 44,000 | Partitions. Two copies are for its followers and two for its neighbours. |
| A writer's batch | 11 of a `gate` put's ms | A shorter gap, which [loses](pressure.md) on these machines |
| A hub that has just moved runs cold code | One `gate`'s own puts waited 140, 47 and 47 ms in its first three periods of 2 s | Fewer moves |

Ballots for takes alone would make `clearance` as quick as `manifest`. They were not built, since a put that came after its reader's site was cut off would complete.

One flat message for each neighbour was not built either. A frame already has all that two shards say in a turn, and generated messages are 3 to 4% of the servers' time under `gate` and `hot-cut`.

## The collapse at 650,000 was the disk's

Quaymark then ran for 20 s after 25 s of warm-up, three times in turn with the commit before all these changes.

| Commit | p99, ms | Held | Servers' µs a put |
|---|---|---|---|
| 44745ba7 | 1,810; 20,578; 99 | None | 24.7 in the last |
| 5530b951 | 83; 80; 82 | All | 22.4 to 23.7 |

The old commit's first run lost 46 s to the host. In its second, a write took 39 ms while the disk discarded blocks, as in the collapse above. So only its third run compares.
