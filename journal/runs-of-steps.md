# Runs of steps

The manual has [today's rules](../docs/internals/runs.md). This page has the reasons.

Pieces 1 to 3 are told as they were built. Pieces 4 to 6 are told as they were designed, with estimated gains.

**Problem.** Quaymark stops at about 300,000 puts a second, and should reach 600,000. A put costs the engines' threads 15 µs, and the servers allocate 13.7 KB and
write 3.8 KB for it ([cheap-gains.md](cheap-gains.md)). So the engines must fall to 7 µs. The writes must fall to about 2.4 KB, since the disk saves 1.8 GB/s at most.

## A put's path before runs

An uncut put to `manifest` is two steps: into three ports and a buffer, and from the buffer to a port.

| Stage | Code | Made for each put |
|---|---|---|
| Arrive | `Batch.admit`, on a network thread | A `Value`, a parser to check it, and a copy to hash it |
| Wait | `Admission.request`, `ClientLane.admit` | A `Request`. The put and its four takes each refresh a lane. |
| Find | `Finder.next`, `StepCache.recall` | Two trips through the seeds' queue, and a second copy and parser in `Items.scan` |
| Fire | `Planner.fire`, `OwnEnd.commit` | 7 `Hold`s and 7 `Effect.Use`s. Each relists its lane, is weighed, and is encoded. |
| Log | `RecordWriter`, `Sharing` | Five look-ups by identity, more to count the sharing, and a copy into the record |
| Apply | `WrittenRecord.replay`; `RecordReader` on two followers | Up to 7 `Use`s on each copy, and the bytes again on each follower |
| Answer | `PortSession.Answers` | Five calls of `Caller.completed` |

Cut across three shards, as `clearance`, it has all that and more.

| Stage | Code | Made for each put |
|---|---|---|
| Offer | `Offers`, `MirrorEnd` | Nothing, since takes are offered as ranges. A far put, as in `gate`, is an `Item` and two copies. |
| Plan | `Planner.chooseRound` and `join`, `Round.add` | A set of pieces, 5 `Hold`s, 2 `Need`s and an `Item` |
| Send | `Round.close`, `Relay.narrow` | The cargo is encoded, and copied into two frames. The needs are parsed again. |
| Prepare, twice | `Needs.meet`, `Participant.prepare` | A `Need`, `Item`, `Value`, `Hold`, `Use` and `SavedHold`. The item is logged. |
| Decide | `Coordinator.commitStep` | Two more `Hold`s for each own sink, and a trip through a priority queue. The item is logged. An early vote adds a `SavedHold` and a `Use`. |
| Resolve, twice | `Participant.tryToResolve` | An `Answers` with its list, and a wake of the automaton |

## Figures

`benchmarks/engine BATCH` runs real engines on one thread, with no network, disk or Raft, and reads that thread's processor time and allocation. Items have 512 bytes.
The machine's load was over 100 on 32 cores, and repeats differ by up to 60%. Allocation repeats within 2%. A batch is the puts in one turn.

| `manifest`, for each put (two steps) | Single steps | Runs |
|---|---|---|
| Turns, batch of 64: µs, in three alternating pairs | 5.0, 3.5, 4.5 | **0.9, 1.2, 1.5** |
| The same, batch of 8 | 5.4, 3.4, 4.4 | 2.0, 1.4, 1.5 |
| Batch of 1, which makes no runs; one pair | 6.9 | 6.4 |
| Batch of 64: bytes allocated in turns | 2,881 | 2,046 |
| The leader's committed copy: median µs, and bytes | 0.49, 464 | 0.27, 235 |
| One follower: the same | 0.76, 1,130 | 0.33, 819 |
| Bytes logged | 560 | 525 |

So a step falls from 2.3 µs and 1,440 bytes to 0.6 µs and 1,020. **It is not yet free of objects.** Of a turn's remaining time, 45% parses the item, 11% is `Sharing`, and 8% copies into the record.

| Before runs, batch of 64, one run each | Share of puts | Steps | Turns, µs | Allocated | Logged | µs times share |
|---|---|---|---|---|---|---|
| `manifest` (the median above) | 0.44 | 2 | 4.5 | 2,881 | 560 | 2.0 |
| `clearance` | 0.24 | 2 | 9.2 | 10,850 | 1,620 | 2.2 |
| `dispatch` | 0.15 | 3 | 3.0 | 1,527 | 558 | 0.45 |
| `gate` | 0.12 | 1 | 4.6 | 4,671 | 550 | 0.55 |
| `berthing` | 0.05 | 1 | 4.3 | 1,203 | 544 | 0.2 |

Two gaps seemed to matter more than any row:

- **Turns explain 5.4 of the 15 µs**, and requests and answers 0.5. The rest may be small batches, cold caches, `Turns` and building responses. Pieces 1 to 3 alone need not reach the goal.
- **Records explain 2.4 of the 3.8 KB.** Suspects are snapshots, partly filled pages that are written again, and an item that is logged again when it leaves a buffer in a later record.

## The rule

**A run has exactly the steps that would have fired one by one.** Each keeps its id, its outcome and its place in the order of service. A run is only a shorter way to say them.
At a limit of memory, a writer may be [held back an item sooner or later](#where-runs-differed).
So the checkers need no change, and the single step is the oracle: `RunsTest` plays one script with runs and without, and compares all that clients hear, step ids too.

Steps with a reason, a partner, a refusal, an optional take, a cell or a keyed buffer stay single. They hold most of the protocol's subtlety and none of Quaymark's cut steps.

| Option | Why not |
|---|---|
| Serve one client's whole batch, then the next client's | It changes the order of service. Piece 3 lets clients take turns within a run. |
| Join `Use`s in the writer afterwards | Encoding is a small part. The holds, the lists of lanes and the weighing would stay. |
| Log the inputs, and let followers search | A later release could change history. |
| Apply a run one end at a time | `Sharing` finds a shared item only if its holders come in a row. Piece 4 lifts that. |
| Cut a run in two at a prefix (`Hold.splitAt`) | Five users of saved holds would each need it, on paths that only faults reach. Splitting into single steps reuses the code that those have. |
| Allow runs only while memory is ample | They would stop under overload, when they are needed. |

A wrong guess was that `dispatch`'s 20 `fifo1`s in a row make most of Quaymark's steps. The compiler already fuses them.

## The pieces

| Piece | Code | Gain that the design expected |
|---|---|---|
| 1. Straight runs on one shard | Built | 1.5 of the 5.4 µs, measured |
| 2. Runs in rounds | `commit/`, `Hold`, `LiveEnd`, `MirrorEnd`, `Planner.join`, `SavedHold` and its users in `deploy/`, the message `Prepare` | `clearance` from 9.2 to 2.5 µs, and from 10.9 to 6 KB: 1.6 of the 5.4 |
| 3. Mixed runs | `automaton` but for `Items`; `OpenRun`, `Lane`, `Planner.fire`, `Effect.Run` | `dispatch`, `gate` and `berthing` halve: 0.6 of the 5.4. Ports with several clients get runs at all. |
| 4. Items in batches | `Value`, `automaton.Items`, `port/`, `Ledger`, `Sharing`, `Session`, `Caller`, `KeptTakes`, `server/ports`, `server/relief` | 0.6 of the 5.4, most of the 0.5, and about 3 KB of allocation |
| 5. Fewer bytes and fsyncs | `replication/storage`, `LogIo`, `Compaction`, `RecordBuffer`, `Turn`, the choice of shards | From 3.8 KB written to about 2.2, and up to two thirds fewer fsyncs |
| 6. Pay for each batch | `Turns`, `Inbox`, `Frames`, `Pacing`, `link/`, `server/grpc`, `client`, `bench` | A third to a half of the 9 µs that lie outside steps. This is the least certain. |

### What each change gains by itself

All are `benchmarks/engine 64` on four cores of a busy machine, with one line changed to turn the change off. Times are µs in turns for each put, in two runs each.

| Change | Case | Without | With | Bytes allocated in turns |
|---|---|---|---|---|
| Runs in rounds | `clearance` | 4.7, 6.7 | **2.0, 1.5** | 9,150 to 5,490 |
| The same | `gate`, of whose steps 55% are then in runs | 2.7, 2.4 | 1.6, 2.0 | 3,200 to 2,440 |
| Clients in turn | `manifest` with `CLIENTS=3` | 3.5, 3.4 | **0.61, 0.43** | 1,720 to 785 |
| Credit for a round's time | The longest stop of a steady writer, at a simulated round trip of 60 ms | 41 ms | **1 ms** | |
| Runs out of chunks | Not timed | | | |

On a quiet machine with 32 cores, `benchmarks/cost` gave these, one run each. The later rows also have the changes to parsing, ledgers, admission and balancing.

| Real servers | Engines' threads, µs a put | Held or completed | Steps in runs |
|---|---|---|---|
| Quaymark before runs | 18 | 300,000 | |
| With piece 1, and items checked without a parser | 13.4 | 300,000 | |
| With pieces 1 and 2 | 8.2 | 520,000, p99 85 | 84%, in runs of 19 |
| `hot`, before and with piece 1 | | Saturated at 180,000; then 300,000 at 60% of a thread | |
| `hot-cut` with pieces 1 and 2 | | 179,000 of 200,000, with no thread over 45% | |

The design's guess that most of an engine's time lay outside steps was wrong. A profile of real servers put 30 of its 38 points in steps. They cost three times what they do with warm caches.

### 1. Straight runs on one shard

    Effect.Run(firstStep, count, stride, Leg source, List<Leg> sinks, fingerprints, items)      Leg(end, lane)

The planner finds and admits one step as before. `Automaton.repeatsWith(item)` then says whether the next item has the same cached ends, and no other seed competed.
`RunFinder` gathers such items. `Runs` writes one effect, and calls `OwnEnd.applied` once for each end.

`OwnEnd.runBytes` is what an end can take before a limit holds it back. A run stays below that and is weighed once, so near a limit steps go singly.
That is not quite exact: in 3 of 400 scripts on a queue with 400 KB of memory (64, 976 and 1168 of `RunsTest`), a writer gets one item further than with single steps.
A trace of 1168 shows why. A buffer judges its room when items leave, before their reader's ledger counts them. A single step leaves one item uncounted, and a run all of its own.
So a run of takes may free a writer that single steps would hold back. Its next put is weighed in full and holds it back again, so this is left as it is.

### 2. Runs in rounds

A `Hold` may have a list of items, a `Need` a count and fingerprints, and a saved share a `SavedRun`. Ends count a run's hold as so many holds.
So anyone may replace a run by its single steps at any time, and tell nobody. That is the only way in which a run is ever done in part.

| Who | Splits a run when |
|---|---|
| A participant that prepares | It has too few requests or another item, is a keyed buffer, or has [folds](folds.md). The single steps then give the prefix. |
| The coordinator | The prefix ends inside it, an own sink lacks even turns or memory, a trace has begun, or the round needs [one instant](../docs/internals/rounds.md#one-instant). |
| A participant that resolves | The prefix ends inside it. |
| A new leader, a pledge's recovery, a forced undeploy | Always. |

The limits on holds in flight still count single steps, since a split costs that much.

The first version had two bugs. A saved run gave all its steps the first one's position, which the simulator's auditor caught in a third of its seeds.
A relay blanked all but a run's first item when a share needed only some of the cargo. Only the comparison with single steps caught that, so the seeds now have such a connector.

**Credit.** A coordinator counted on the places that a buffer's reader had freed in the last 25 ms. When a round took longer, it stood still for the rest of each.
That is the suspect for `hot-cut`'s 179,000, whose rounds had the 64 steps that credit allows. Places now count for a vote's time more.
A test with a closed loop hardly showed it (53,000 against 59,000 steps), since simulated engines are infinitely quick and make up for the stop in one burst.

### 3. Clients in turn, and chunks

The design had a column for each end, which named each step's lane. But lanes that all have requests take turns evenly, so a *stride* says as much: each client gets an effect with every so many steps.
A run ends where one of them runs out.

| Matter | How it fits |
|---|---|
| Order | Lanes are relisted in the order of their last steps. |
| Writers | They take turns only in a region with no join. There, the item that a step uncovers could enable an older rival. |
| Ports with different numbers of readers | No run. Each effect counted the item's memory again, and the comparison showed writers held back early. |
| Chunks | A run ends with its chunk. Takes are still logged as one reference each, but are found, weighed and answered together. |

The rest was not built, because of a profile of a quarter of Quaymark at 25,000 with pieces 1 and 2. At 20,000, 78% of its steps were in runs of 8.

| Not built | Why |
|---|---|
| Runs through routers and mergers | All single local steps were 3% of an engine's time. A batch of 30 gives each of 14 outlets two items, which is hardly a run. |
| A cache of routed steps | All searches were 1.5%. |
| Logging no values for a buffer's loose items | An item that leaves in the record in which it came is already a reference. The disk gets 2.85 KB a put, of which records explain 2.4. |
| Encoding a round's cargo by hand | Building and parsing it is under 2% of the servers' time on `hot-cut`. |
| Spacing a busy coordinator's rounds | Half of an engine's time goes to rounds and their messages, at 5.5 steps a round. But `Pacing` already spaces requests, and a pause would delay near steps too. |

### 4. Items in batches

    Session.put(firstSeq, List<Value>, timeout)     Session.take(firstSeq, count, timeout)
    Caller.completed(firstSeq, firstStep, count, items), and the same on KeptTakes.Sink

- `Waiting` keeps stretches of plain requests, with a ring of values. A `Request` is made only for a repeat, a timer or a cancel. A batch is admitted, weighed and refreshed once. One that might pass a limit goes singly.
- An item is parsed once, on the network thread. `Caller.opened` names the fields that the connector compares, and the check of the JSON leaves them on the `Value`. The hash reads the same array.
- A ledger's page may be a slice of a run: a first step, and a range of its items. Ledgers share one counted reference to the list, and its bytes count once until the last lets go.
  That replaces `Sharing`'s map for runs. `Ledger.find` makes a `Use` on demand, so sealing and snapshots stay as they are. A slice keeps up to 128 KiB alive, so eviction must turn it into a plain page.

### 5. Fewer bytes and fsyncs

First count the bytes written by kind of file, to explain the missing 1.4 KB. That is twice what logging a cut item once can save: 0.24 × 2 × 512 × 3, or 0.74 KB.

- **One log for each server.** An entry gains its group's id, and one fsync serves all copies. Truncation becomes an entry. A group that holds old segments back is asked for a snapshot.
  Setting one copy aside, seals and damage are all by folder today, which makes this the riskiest change.
- **A cut item once on each server.** `Turn` gives a record as fields and *attachments*, each a round's whole `Cargo`, named by deployment and round. The log writes an attachment whose name and bytes it has in the same
  segment as an offset. Raft and the state machines still see whole entries, so no group depends on another's commit, and segments are freed as before.
- That gains only where a region's shards have their copies on the same three servers. So shards come in threes, with one leader at each site, and placement prefers one such set.
- Later, a leader may send only the name. A follower that lacks the bytes asks for the whole entry.

Letting a share refer to the coordinator's log was rejected. A participant could then not be restored, moved or recovered without it.

### 6. Pay for each batch

First profile the engines' threads on real servers with piece 1, and count the puts in a turn for each connector. `steps_in_runs` over `runs` gives the mean run.

- One stream carries all of a process's ports at a server. A message is a list of today's requests or responses, each with a channel's number. The old call stays.
- The inbox gets one entry for each read of a socket, and a commit makes one write for each connection.
- A cycle sends each peer one message with all its frames and appends. Frames hold a `Cargo` by reference, and are parsed without copying it.
- `bench` draws, sends and checks items by the batch. It costs 19 µs a put, which at 600,000 is 11 of the 32 cores.

## Where runs differed

A [checker](independent-check.md) found 11 of 500 scripts in which runs and single steps differ. Its connectors were not kept. 600 scripts that only replaced `RunsTest`'s channels
showed no difference. With channels and ports added at random, and random placements, 44 of 1,500 differed.

| Scripts | Cause | Now |
|---|---|---|
| 41, each with a near and a far writer of one sink | **A fault of fairness.** A near run took all of the sink's free takes, also those on which a round counted. The round was aborted, and its older puts were passed. | A run leaves them. All 41 agree, and `RunsTest` has the case. |
| 3, each on one shard, with two buffers and a limit on memory or bytes | A writer is freed an item sooner or later. As in script 1168, a buffer judges its room once for a run. These three were not traced. | Left. No promise says at which item a limit holds a writer back. |

Timed seeds missed the first, since their clients send one request at a time.

## What was run

| Run | Result |
|---|---|
| `sim/seeds straight 1 1000`: bursts at cut and uncut regions under faults | None fails, and 988 histories are fully decided. 53,831 of 110,206 steps were in runs. 3,898 runs were prepared whole, 532 were split, and 48 were resolved in part. |
| The same with only the usual faults and cancels | No prefix ended inside a run in 600 seeds. So some clients now send a burst's tail through a session that soon closes. |
| `sim/seeds engine`, with piece 1 | Only 0.2% of the steps were in runs, which is why `straight` exists. |
| Eight bugs planted by hand in piece 1, and seven in `sim/planted-bugs`: in prefixes, needs, cargo and turns | `RunsTest` catches each. |

The simulator's auditor applies each run that a shard fires or decides as single uses, and checks each prepared one as single holds.
No test brings a run to the fixed limits of 64, 128 and 256 MiB on purpose.
