# Runs of steps

**Piece 1 of six is built, and has not run on real servers.** The other five are a design, and their gains are estimates.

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

Only `manifest` has been measured with runs. Two gaps matter more than any row:

- **Turns explain 5.4 of the 15 µs**, and requests and answers 0.5. The rest may be small batches, cold caches, `Turns` and building responses. Pieces 1 to 3 alone need not reach the goal.
- **Records explain 2.4 of the 3.8 KB.** Suspects are snapshots, partly filled pages that are written again, and an item that is logged again when it leaves a buffer in a later record.

## The rule

**A run has exactly the steps that would have fired one by one.** Each keeps its id, its outcome and its place in the order of service. A run is only a shorter way to say them.
So the checkers need no change, and the single step is the oracle: `RunsTest` plays one script with runs and without, and compares all that clients hear, step ids too.

Steps with a reason, a partner, a refusal, an optional take, a cell or a keyed buffer stay single. They hold most of the protocol's subtlety and none of Quaymark's cut steps.

| Option | Why not |
|---|---|
| Serve one client's whole batch, then the next client's | It changes the order of service. Piece 3 gets long runs without that. |
| Join `Use`s in the writer afterwards | Encoding is a small part. The holds, the lists of lanes and the weighing would stay. |
| Log the inputs, and let followers search | A later release could change history. |
| Apply a run one end at a time | `Sharing` finds a shared item only if its holders come in a row. Piece 4 lifts that. |
| Allow runs only while memory is ample | They would stop under overload, when they are needed. |

A wrong guess was that `dispatch`'s 20 `fifo1`s in a row make most of Quaymark's steps. The compiler already fuses them.

## The pieces

| Piece | Owns | Expected gain |
|---|---|---|
| 1. Straight runs on one shard | Built | 1.5 of the 5.4 µs, measured |
| 2. Runs in rounds | `commit/`, `Hold`, `LiveEnd`, `MirrorEnd`, `Planner.join`, `SavedHold` and its users in `deploy/`, the message `Prepare` | `clearance` from 9.2 to 2.5 µs, and from 10.9 to 6 KB: 1.6 of the 5.4 |
| 3. Mixed runs | `automaton` but for `Items`; `OpenRun`, `Lane`, `Planner.fire`, `Effect.Run` | `dispatch`, `gate` and `berthing` halve: 0.6 of the 5.4. Ports with several clients get runs at all. |
| 4. Items in batches | `Value`, `automaton.Items`, `port/`, `Ledger`, `Sharing`, `Session`, `Caller`, `KeptTakes`, `server/ports`, `server/relief` | 0.6 of the 5.4, most of the 0.5, and about 3 KB of allocation |
| 5. Fewer bytes and fsyncs | `replication/storage`, `LogIo`, `Compaction`, `RecordBuffer`, `Turn`, the choice of shards | From 3.8 KB written to about 2.2, and up to two thirds fewer fsyncs |
| 6. Pay for each batch | `Turns`, `Inbox`, `Frames`, `Pacing`, `link/`, `server/grpc`, `client`, `bench` | A third to a half of the 9 µs that lie outside steps. This is the least certain. |

Pieces 2, 3 and 5 each add cases to `Effect`, `RecordWriter`, `RecordReader` and `PartStore`. They use tags 44 to 46, 47, and 48 to 49 of record format 5.
Three seams should land first, as types with trivial bodies: `Column` (3), `Cargo` (2), and `Caller.completed` for a range (4). `Planner.join` and `Planner.fire` should move to a file each.

### 1. Straight runs on one shard

    Effect.Run(firstStep, count, Leg source, List<Leg> sinks, fingerprints, items)      Leg(end, lane)
    43, firstStep - lastStep, count, source, number of sinks, sinks, flags, [8 bytes for each put], [a value for each step]

The planner finds and admits one step as before. `Automaton.repeatsWith(item)` then says whether the next item has the same cached ends, and no other seed competed.
`OpenRun` adds such items, writes one effect, and calls `OwnEnd.applied(lane, run, bytes)` once for each end.

| Matter | How it fits |
|---|---|
| A run's end | A lane runs out or has a rival, an item reaches other sinks, or it has 256 steps or 128 KiB. |
| Memory | `OwnEnd.runBytes` is what an end can surely take before any limit holds it back. A run stays below that and is weighed once. Near a limit, steps go singly, so limits bite at the same item. |
| Ledgers, kept outcomes in chunks, feeds | A run fills the same pages as single steps. So repeats, `done` within a run, `SealOutcomes`, `LedgerTakes`, snapshots and stocks are unchanged. |
| Answers | One task for each stretch of seqs for which the same sessions wait. |
| Moves | The tap passes the effect on. |
| No run yet | In a cut region, while traced, after a search aside, during attempts or patience, at a buffer with both ends in one region, and out of a buffer with chunks. |

### 2. Runs in rounds

A `Hold` gets a `count` and `Cargo` items in place of one value. A round is still a list of holds, and a single step is a count of 1, so there is one protocol.

    Cargo      one array: count, each item's length and kind, then the bytes. It is encoded once. value(i) is made when asked for.
    Need       gains count = 15, and packed fingerprints = 16. Its step, step_id, index and item are those of its first step.
    Share      gains first_item = 5 and item_count = 6, so that Relay.narrow parses nothing.
    SavedHold  gains count, fingerprints and items. Tags 44 and 45 are Prepare and PrepareCopy with such holds.

| Matter | How it fits |
|---|---|
| Votes | A prefix still counts steps. `Needs.meet` returns how many it can do: up to the lane's limit or the first wrong fingerprint. The least over a run's needs is held and logged. |
| Partial commits | `Hold.splitAt(prefix)` gives the part that happened and the part that did not. `Resolve`, `PrepareCopy`, `PledgeRecovery`, `Verdicts` and `Remains` all use it. The second part breaks its end, as now. |
| The coordinator's own sinks | `reserved` grows by the count. At the decision it binds the longest stretch that one lane of each sink can take within `runBytes`, writes an `Effect.Run`, and repeats. With no room the prefix ends there. |
| Order | A run's ids are consecutive, so rounds that are decided together still merge by their next id. A run ends at a round's limits, and where places on credit begin. |
| Loans | Loans and offers change only between passes. So a run may form wherever `Attempts.admit` takes its short way: all ends held, none shared, no attempt or wait. The home checks revocation once for each need. |
| Memory | `RoundLoad` and the limits on steps and bytes count as now. The limits on holds count runs, since work follows those. |
| Early votes | `Pledges` must add up a run's bytes. Step ids must be reserved for the whole run. |
| [Folds](folds.md) | A need names a lane of an offered end. `Fold.bind` gets the count and returns runs on stored ends, and `Binding` lists those. Until then a fold's `runBytes` is 0, and its mirror must say so. |

Folds change `Coordinator`, `Participant`, `Round` and `Hold` too, so one of the two must land before the other begins.
Proof: `RunsTest` with placements, `sim/seeds straight` with cut scenarios and a counter for prefixes that end inside a run, and planted bugs in `splitAt`.

### 3. Mixed runs

Routers, mergers and a port's several clients take turns, so their straight runs have one step. A `Leg` therefore becomes a column.

    Column(List<Leg> legs, byte[] picks)      picks[step] is the leg that the step uses, or 255 for none. Empty means leg 0 throughout.

A leg still uses consecutive positions of its lane, so each end follows up once. Its part of a prefix is the number of its picks below it. `Need` gains `picks = 17`.

1. `OpenRun` rotates among an end's free lanes by itself, and relists them once, in the order of their last use.
2. `StepCache` remembers a step for each pair of source and router outlet. `repeatsWith` becomes `nextInRun`, which keeps the seeds' and outlets' order.
3. A run out of a chunk is logged as the chunk and a first index, as `TakeSealed` is. A run out of a buffer's loose items logs no values, since every copy has them.

`berthing` uses tokens, and needs a column for each. It is 0.2 µs, so it comes last.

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

## What was run

All of it, and the figures, were on top of d11295775.

| Run | Result |
|---|---|
| `sim/seeds straight 1 500`: bursts at uncut regions under faults | None fails, and 492 histories are fully decided. 34,085 of 70,994 steps were in 8,250 runs. |
| `sim/seeds engine 1 400` | None fails. Only 0.2% of the steps were in runs, which is why `straight` exists. |
| The engine's 83 tests, and 871 of the simulator's with one skipped | None fails. |
| Eight bugs planted by hand: in lanes' turns, rival seeds, sinks, pools, the quota, twins, step ids and fingerprints | `RunsTest` catches each. |

The simulator's auditor applies each run as single uses, so leaders are compared with a state that owes nothing to `PartStore.applyRun`.
Not run: the lints, `EveryMomentTest`, `SimulationTest`, and the other modules' tests. `SimulationTest` now needs three moments of "own run", each of which came once in those 400 seeds.
No test brings a run to the fixed limits of 64, 128 and 256 MiB on purpose.
