# Folds

**Problem.** A hub mirrors every port and rule below it. With groups ten times as large it keeps five to eight times as much, a step of `spray` allocates five times as much there,
and a port behind a filter is lent and returned for each item that passes.

## The design

A leaf offers each tree of ports behind a cut wire as one end, a `Fold`. The hub takes it for a port. No stored format changes. This differs from the design in [loans.md](loans.md):

| That design | What is wrong with it | Now |
|---|---|---|
| A source is one lane of staged items. | It needs an age for each item, a new kind of verdict, and a mark from the compiler. One withdrawal unstages other clients' puts. | Merged ports are one port with all their clients (`PutLane`). A mirror already forgets an empty lane. Ages, verdicts and expressions beyond the wire work as before. |
| A router's room is a sum. | Groups would be served in turn, and not readers by age. | Ports behind routers keep a lane for each client. Only a replicator is a count (`Pool`). |
| A closing end has a serial. | The lane's own numbers can do that. | All a pool's places are offered as closing. The verdict voids them, and the rest get new numbers. Meanwhile `more` keeps a closing put from being dismissed. |
| No early votes at first. | Each put would wait for another commit. | The vote lists the real holds (`Binding`), unless there are over eight for each need. |
| Any fragment folds. | One with a neighbour below it must plan through its own fold. | Only a fragment that is a leaf of every tree folds. |

A dropped put fires at home, or is held with its client's next passing put. `why` asks a fold's home which ports are meant, and while a trace runs, votes name them.

| Bug on the way | Found by | Cure |
|---|---|---|
| A held drop's step id reached the hub in an early vote before its reservation was saved. The next leader drew it again. | A seed with faults | Such a vote waits for the log. |
| A pool's verdict overtook a share of the same turn, which then fell short for ever. | A timed seed | Those verdicts leave after the shares. |
| A sketch named a cell by its old index, so items for a `variable` went to the dead letters. | One seed of 2,000 | Ends are numbered first. A third of the folded seeds now put rules beside a fold. |

## Figures

`Hub SHAPE GROUPS SIZE...`, among the simulator's tests, runs `Lockstep` at a steady rate. Each pair is without folds and with them. *Kept* is what the hub's leader holds beyond a new one.

| Shape | Kept, KB | Allocated for a put, KB | Received for a put, bytes |
|---|---|---|---|
| `delta`, 12 groups of 30 | 648, 400 | 7.4, 7.1 | 601, 599 |
| 12 of 300 | 3,475, 416 | 7.6, 7.1 | 605, 599 |
| `sieve`, 12 of 30 | 1,016, 214 | 9.4, 4.1 | 677, 443 |
| 12 of 300 | 8,024, 231 | 8.0, 4.0 | 483, 442 |
| `spray`, 20 of 5 | 308, 215 | 255, 219 | 3,280, 3,277 |
| 20 of 50 | 2,365, 95 | 1,363, 153 | 19,520, 2,197 |
| 10 of 50, only with folds | 56 | 84 | 1,098 |
| 10 of 500, only with folds | 56 | 78 | 1,108 |

Groups of five cost more than groups of 50 because they vote early. **Folds do not make `delta` faster**: its hub pays for each step, and not for each writer.

## Where runs of steps meet folds

Rounds know of folds in `Needs.meet`, which turns a need into stored holds by `Fold.bind`, and in `Binding`. The planner knows nothing.

| For a run of n on one lane | `bind` should give |
|---|---|
| `PutLane` | One range of a client's seqs, with a bit for each that is dropped, and a range of step ids for those. |
| `Pool` | A run at each port, all sharing one range of values. The leaf then pays for each port once a run. |

A run should therefore name a lane of an *offered* end, and be logged as a list of runs on stored ends. `Binding` then becomes that list. With 4,000 writers few runs on one lane
are longer than 1, so `delta` also needs a run to be a packed list of lanes at one end, and an offer likewise. A fold makes that possible, since a leaf's steps all use one end.

## What was run

| Run | Result |
|---|---|
| `sim/seeds folded 1 1000` and `2001 200`: random trees under faults, one seed in eight timed | **Seed 2080 fails.** See below. |
| `FoldsTest` | 13 pass, and **`aPollerDoesNotHideItsPoolFromARouter` fails**. |
| 1,000 `engine`, 1,000 `calm` and 150 `timed` seeds | None fails. |
| The lints, the engine's tests, and those in `sim.cluster` but `SimulationTest`, `KeyedTest`, `BackupTest` and `BacklogTest` | They passed before that test was added. |
| Three real servers, with each shape as six groups of ten, for 5 s at low rates | No violation. `sieve`'s `negotiatedShare` is 0.15, and `why` names real ports. |
| Five bugs planted by hand | Seeds catch one, and `FoldsTest` two. 100 seeds miss the other two: no `followsLastHolder` at a fold, and no look at a pool in `Sight`. |

No fault script, test of `cli` or `cluster`, or rate has been run.

## What remains

1. **A poller can starve its pool.** This must be mended before pools land. A verdict voids the places of patient takes too, for a round trip. If takes keep timing out, a router
   above gives every item to a rival. Seed 2080 has that shape. A cure, not tried: the offer also says how many places would be left without the closing takes, and at its verdict the mirror
   gives those their new numbers itself, as the home will. Source folds do not depend on this.
2. **Transformers** keep a tree open. One that fails may refuse its put only when the rest of the step could fire, so the offer must mark such an item. Results need a budget too.
3. **Waiting requests still cost the hub memory.** If every writer waits, or every reader behind a router, it grows with the group. A window of the oldest lanes would break the order by age, unless the hub waits at its edge.
4. **Open trees.** Fragments with two neighbours, the root's own ports, filters in front of takes, and ways that part and rejoin, as in Quaymark's `gate`.
5. A replicator of over eight ports votes a commit later than before. Under a router, a pool gets its age back only a round trip after each step.
6. A put's timeout waits for its filters, however slow. Two takes with a timeout of 0 behind one replicator meet only within a turn, as on one shard.
7. No seed was seen to make a fold a reason. `spec/loans.pml` lacks pools, `sim/planted-bugs` lacks folds, and the changelog has no entry.
