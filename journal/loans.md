# Negotiation by loans

The manual has [today's rules](../docs/internals/loans.md). This page has the reasons.

**Problem.** An offer bound nobody, so a lower fragment could use or time out a request on which a higher one was planning. Each starving
request had added a heuristic with timers of its own: claims, reservations, gatherings, lookouts, handbacks, stays, lingering, last calls and
echoes. A dozen known issues remained, and a take with a timeout of 0 never read a `variable` on another shard.

**Choice.** Each end has one holder, which alone plans on it and times its requests out. The tree is depth-first, so all who could want an end
lie on one path, and "the higher wins" needs no shared clock. Two other ways were weighed in a model of
explicit steps, and not built. One decider for everything made near steps pay the root's distance, 164 ms against 2. Passing tokens by age cost
23% of contested steps, and nobody asks for a request that is used before it is seen.

The plan had nine rules: hold, ask, attempt, hand back, keep a reason, close, look, lose and patience. This is what became of them in the engine.

## Keeping a reason

This was the largest risk, since the model listed steps and the automaton searches. It needed one new question, `Prospects`: is there a candidate
through this atom, if those ends were ready? The fragment's cut wires are left unerased, so an own step is one through them. `Survey` asks, watches one
end that the candidate lacks, and asks again without it, until no candidate is left.

## Rules that were wrong, or needless

| Planned | What happened | Now |
|---|---|---|
| The home recalls an end, and waits for it. | A middle fragment holds ends for good that the root wants now and then. In a ring, a near pair then waited for a far or silent third (`RingTest`). | The home revokes the loan at once, and refuses the old holder's shares. That also saves a round trip. |
| | A holder that was revoked before an offer told it of its loan never asked again: 6 of 4,000 seeds stuck. | Whoever loses a loan counts as asking. |
| | A revoked round left its ends *broken*, which was offered as blocked. The root saw its oldest step disabled each time, and served a younger one for ever (rivalry seed 37). | A broken end is offered as held. |
| Attempts are objects in a queue. | The automaton cannot leave out one step, only an end. | An attempt is its withheld ends. Any news puts them back, and the search finds the oldest again. A step that does not fire costs nobody a turn (`Step.propose`). |
| A loan stands until a lower step is enabled, and is handed back once for each request. | The holder would have to watch for every lower step at every end that it keeps. | It keeps what the survey needs, and answers for all steps there. It returns the rest behind its last share. |
| | A step was left to a lower fragment that saw less, and so needed one more reason, which it did not have: 1 of 5,000 seeds stuck. | Such a step is the higher one's own. |
| A watch stands until it trips. | The first near step after a far one then waited for the far site, however much later. | A fragment withdraws its watches when its rounds are over and no own step is awaited. |
| An end is borrowed for good if nobody below can use it. | Quaymark's pairs of filters could drop an unknown item, though they never do. It made 159 asks and 1,326 loans in 8 s. | A source whose only lower steps are drops is shared once the first is seen. Quaymark makes none. |
| A dismissed request is gone. | Hiding its whole lane until the home had refused it starved a client that pipelines. The timed simulator found that in 2 of 300 seeds. | Only the mirror's cursor passes it. |
| A new leader makes one attempt over its shared ends. | | Its ends begin as a loan to the root, which made the echo needless. |
| Patience withholds all of a step's ends for up to its age. | A reader that rests for seconds stopped a quick queue for 1.1 s at a time, and a join that waits in vain cost 11% of two queues' pace. | It waits for the rarest end first, and then only as long as the others usually take. The gap is under 0.5 s, and the cost under 5%. |
| | A wait of 1 s was always in vain at round trips of 600 ms. | The round trips come on top. An echo times the route before the first vote. |
| | Looking for passed requests every 50 ms left the ring's turns at 155, 55 and 99. | An end whose last wait helped is looked at before every pass. |
| | Two far clients that poll are each away for a round trip, and may never be heard together. | A dismissed port is expected back for one vote's time. This is part of patience. |

**The look was not built.** It would replace second looks with a ping and a watermark, and weaken what an absence promises: a far take could miss
an item that a later near take gets. It was planned because pollers could spoil every instant. With closing they cannot. A request that spoils an
absence stays until the step has been tried with it, so each try adds a port. The branching `lossy` of `StarvationTest` passes, and the
timed simulator holds such connectors to the same bound. In the worst case a step needs one more try for each port on whose absence it relies. The look would
also have made safety rest on offers. It would delete about 700 lines.

**A fault of phase 2 that the bound found.** A round that waits for several places of a buffer was passed by smaller ones for up to 250 ms. And two rounds
that were decided together counted on the same place, so the same writer's was aborted each time. Rounds now leave the places that earlier ones need.

## Checking the checks

The timed simulator at first missed a planted bug that ignores all watches. Its hosts sometimes relay without firing, and so offered a take before a near step could use it.
Timed runs now take only whole turns, and catch it. `spec/loans.pml` held without loan numbers in wishes, so that is not among its rules.

## Figures

All are from `Lockstep`, on simulated time, before and after.

| Case | Before | After |
|---|---|---|
| Ring of `LoansTest`, round trips of 4, 10 and 12 ms, one put each: turns in 5 s | 166, 99, 66 | 84, 82, 83 |
| The same, with no patience | | 165, 1, 164 |
| With 64 puts each | 11,680, 5,280, 5,280 | 5,408, 5,280, 5,280 |
| The same, with no patience | | 10,624, 64, 10,560 |
| 32 near puts beside 32 of a rival 80 ms above: near and far steps a second | 3,180 and 163 | 256 and 188 |
| One put each | 99 and 5 | 8 and 5 |
| The rival is 80 ms below, 32 puts each | 15,996 and 188 | The same |
| Quaymark's `gate` and `clearance`: bytes allocated for a step | 9,333 and 7,792 | 8,903 and 7,595 |
| 400 writers whose leaves drop four items in five: bytes for a step | 7,949 | 14,190 |

Patience costs the ring a quarter of its steps, and is what makes it fair. **Near steps beside a busy far rival above them now get its pace**, since
they get equal turns. They had 20 times as many. **A shared source costs a loan and a return for each item that goes up**, which took 1.3 to 2.5 times the
processor time on a busy machine. Folds would end that.

## Timers that became facts

| Was | Tried | Now |
|---|---|---|
| A new leader waited 300 ms for a silent neighbour, 700 ms in all, and until 1.2 s after a failure that was under 3 s old. | No deadline at all was weighed. A neighbour that is asleep or not installed is heard and never offers, and at round trips of 240 ms two more of them break the 2 s. | It waits until each neighbour has answered or the detector suspects it. The one deadline is the promise's: 1.8 s, less three of its own commits. `introductions_delay_failover` takes 1.69 s. |
| A share waited 400 ms for a whole buffer, so at round trips of 600 ms a high writer lost every try. | Giving up late rounds that rely on a buffer would break cycles too, but any slow fsync would then abort rounds. | It waits while the blocking round's coordinator is in reach. Cycles are ruled out by the regions' numbers, as in wait-die. |
| Rounds left a buffer to its other end for 30 ms after eight in a row, and a timed request waited 200 ms for that. | Treating the buffer like any loan withheld a put from a free reader while a round was in doubt. | A step that lacks the buffer asks for it (`BlockedBuffers`). Others may pass it once. `WaitBound` now covers such regions. |

Eighteen durations are left in both phases and in timeouts, of 37. None decides who plans on an end.

| For | Durations |
|---|---|
| Policy | Patience, and the length of a burst in `Usage` |
| Faults | A failover's deadline; four in `VoteTiming`; asking about and repeating a decision; narrowing a hold in doubt; the coordinator's watch |
| Speed | A pledge's period, the spacing of rounds, and two for counting on a buffer's places |
| Answers | The grace before `unknown`, and the wait for a busy region |
| Whole buffers | How long one is kept for a share that was refused |

With such regions in it, the bound found a stall of 1 s in 1 of 2,000 seeds. A refused share kept a buffer from being a reason, though its own step needed that reason. A coordinator's own rounds no longer cause that.

**A wrong answer.** With buffers on disk, a take timed out although the next item was only being read. A lane's offer now says that it has `more`, and
`Closings` supposes such an end ready. Only a request that has a step with it waits. The timed simulator also broke its bound in 5 of 2,000 seeds, with a disk that took 100 ms or failed.
Two of those were rounds that waited 250 ms for a stalled reader's places. [Rare seeds](rare-seeds.md) says what became of both.

## Order

- **Steps that lose.** A round with an absence has one instant, so its steps cannot be interleaved with another's. It is now a wave by itself, which later steps at its sink join.
- **Chains of routers.** A longer walk in `Outlets` costs the square of the chain in time and memory. `Wiring` joins routers that feed each other, which passes with 3,000.
  With a filter between each two, an output that leads to over 64 wires now asks `OldestSinks`. Each node notes its oldest sink, and a step corrects only the nodes that noted its own.
  Sorting all sinks for each step was weighed, and would have made a tree of routers cost its width.

## Equal turns

With even delays the ring was fair at 2, 80 and 80 ms, which was luck: real servers gave 0.72 with one client a port, and 0.54 with eight. Random commit
and client times in `Lockstep` showed the same. A wait begins only when its request has been passed, and only one holds an end, so the nearest step fired in every gap.
`Rotation` lets an end that was helped claim its partners at once. The partners' own age must not count, since they are old only because they were kept.

| Turns in `Lockstep` in 20 s, uneven delays, root at the first site | Waits alone | With claims |
|---|---|---|
| 2, 80, 80 ms, one client | 94, 39, 38 | 47, 39, 38 |
| Eight clients | 576, 308, 287 | 472, 342, 319 |
| 4, 10, 12 ms, eight clients | 2,823, 1,863, 1,861 | 2,397, 2,096, 1,912 |

The near step has a head start until the far site is heard. After the first 5 s the worst of 72 cases is 0.76.

| The last 15 s | Patience off | On |
|---|---|---|
| 2, 80, 80 ms, one client | 212, 21, 28 | 30, 29, 29 |
| 4, 10, 12 ms, one client | 211, 119, 106 | 155, 154, 154 |

So patience costs nothing where sites are about equally far, and two thirds of all steps where one step is much nearer.
On real servers, `faults/progress/ring_gives_equal_turns.py` now gives 0.97 with one client and with eight, and 0.79 with eight at 4, 10 and 12 ms. With `--patience 0` and one client it gives 0.20, and 0.54 at those nearer sites.

## Speed

One run each on four cores of a busy machine, in turn, with `benchmarks/local` and `--warmup 20s --duration 10s`. None is slower.

| Workload | Before loans | With them |
|---|---|---|
| `funnel`, 6 servers: steps a second | 8,869 | 9,707 |
| `handoff-cut` at 10,000, 6 servers at three sites: p50 and p99 in ms | 54, 110 | 51, 102 |
| `corridor` at 5,000, 8 servers | 24, 51 | 21, 52 |

**Near steps beside a busy far rival above them were not won back.** They make 320 a second, and the rival 185. Of each 162 ms, the far round holds the reader's port for half, and
for the other half it is lent while the ask, the loan and the share travel. Two cures were weighed. If a share counted as the ask, far rounds would hold the port all the time. With the root at the
reader, near steps make 15,993, but every far step then takes two round trips in place of one, also while the near writer is idle. A sink fold would free the second half.

**Shared sources.** In a profile of `sieve` in `Lockstep`, loans were about a quarter of the time: the survey 12%, the lender 7% and admitting steps 4%.
A source that has just had its step is now watched again without a search. That took the bytes allocated for a step from 16,600 to 14,500.

## What remains

1. **A cut-off rival.** While it has a request for an end, it decides the lower steps there, and they are in doubt if it is cut off. Handing each back would cost two more round trips a turn,
   and its own step would hold the same port. It is [an open bug](cut-off-rival.md).
2. **A ring's long way.** Every spanning tree leaves out a wire of a ring, and a step across that wire is decided by a fragment above both ends. Shortcuts cover one wire. More would need several trees,
   and then the fragments that want an end would no longer lie on one path.
3. **The look.** A low put flows only if no high put comes during its round, so short gaps in a far high stream go unused.
4. **Patience lies outside the bound.** A step that it holds back is enabled, and waits longer than six round trips if the wait is in vain. A wait that fitted the bound would help only partners that return
   within a round trip or two, and the requests of "two buffers" and "two ports" would starve again. With `--patience 0` the bound is exact.

## A design for folds

[What was built](folds.md) differs from this.

A fold is an end that stands for many. Its parent needs no new code for planning: it gets a smaller sketch, and lanes as now.

**Find them at the leader.** `Piece.sketch()` is the only way by which rules leave a fragment. Have it send a reduced `Fragment`, so that no stored format changes.
A fold is a connected set of nodes with one cut wire, only ports that save no requests, and no `lossy`, priority, drain or rule. Give it the index `ends.size() + k`, and
give the sketch a map from its own indexes to those, since `EndOffer.end`, `Need.end` and wishes name ends by index. The home's own `View` leaves folded nodes out. Fold
only a fragment's own nodes at first: `delta`, `spray` and `sieve` need no more.

| | Source fold: mergers, filters, transformers | Sink fold: replicators and routers |
|---|---|---|
| Is | A `LiveEnd` with one lane of staged items | A `LiveEnd` with one lane of places |
| Filled by | An `Automaton` of the fold alone, whose cut is a sink that is always ready. Each step *stages* a put: its lane, index, value and age. It runs one offer's window ahead. | A count: the least at a replicator, the sum at a router, kept in a tree as ports report |
| `Needs.meet` | Checks the index and fingerprint, and holds the staged put | Runs the fold's automaton with the item, and holds the takes that it picks |
| A withdrawal | Unstages from that entry on, and offers the rest again. `MirrorLane.update` already drops from an index. | Lowers the count |

Four places need care.

1. **One need becomes many holds.** `Participant.holdLongestPrefix` must take a list. The log keeps real holds, so recovery does not change.
2. **Early votes.** The coordinator saves copies from its own holds, and no longer knows the real ones. Begin with no early vote for a fold, which costs a commit. Then let the vote carry the
   encoded holds, without values, for `EarlyVotes.saveCopies`. Quaymark's `gate` needs that before it may be folded.
3. **Drops.** A put that a filter drops is never staged. It fires at home once its client's earlier put is settled, so a lane needs a staging cursor beside `cursor`, and a share that passes
   such a put holds it too. A fold is then never shared, which ends `sieve`'s loans. An expression that fails refuses the put in the same way.
4. **Timeouts and order.** One lane cannot say which entry is closing, and a filter above the cut would block all behind its head. So fold a source only if no expression beyond the wire reads its items,
   which the compiler must mark on the `Cut`. For a closing request, offer the end as closing with a serial. The verdict "no step as of that serial" dismisses all that had expired by then. Send each
   item's age, since `goToBack` would serve folds in turn and not by age.

A sink fold's share names no take, so its home may use surplus takes while it is lent. Build that last: it is what near steps beside a far rival need.

Check with `sim/seeds calm` and `timed`, which need no change, and with a test that the root's `View.size()` is the same for groups ten times as large.

## Choosing a patience

| `deploy --patience` | Use it if |
|---|---|
| `1s`, the default | Nothing else applies. |
| More, up to `1m` | Partners come [further apart](patience.md#a-hard-limit) than that. |
| Less | No step may stand still for longer. |
| `0` | The number of steps matters more than who gets them. In a saturated ring, the nearest party may then get ten times the turns of another. |
