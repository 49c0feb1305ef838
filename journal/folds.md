# Folds

The manual has [today's rules](../docs/internals/folds.md). This page has the reasons.

**Problem.** A hub mirrors every port and rule below it. With groups ten times as large it keeps five to eight times as much, a step of `spray` allocates five times as much there,
and a port behind a filter is lent and returned for each item that passes.

## The design

A leaf offers each tree of ports behind a cut wire as one end, a `Fold`. The hub takes it for a port. No stored format changes. This differs from the design in [loans.md](loans.md):

| That design | What is wrong with it | Now |
|---|---|---|
| A source is one lane of staged items. | It needs an age for each item, a new kind of verdict, and a mark from the compiler. One withdrawal unstages other clients' puts. | Merged ports are one port with all their clients (`PutLane`). A mirror already forgets an empty lane. Ages, verdicts and expressions beyond the wire work as before. |
| A router's room is a sum. | Groups would be served in turn, and not readers by age. | Ports behind routers keep a lane for each client. Only a replicator is a count (`Pool`). |
| A closing end has a serial. | The lane's own numbers can do that. | All a pool's places are offered as closing. The serial [came back](#a-poller-hid-its-pool), for pools alone. Meanwhile `more` keeps a closing put from being dismissed. |
| No early votes at first. | Each put would wait for another commit. | The vote lists the real holds (`Binding`), unless there are over eight for each need. |
| Any fragment folds. | One with a neighbour below it must plan through its own fold. | Only a fragment that is a leaf of every tree folds. |

A dropped put fires at home, or is held with its client's next passing put. `why` asks a fold's home which ports are meant, and while a trace runs, votes name them.

| Bug on the way | Found by | Cure |
|---|---|---|
| A held drop's step id reached the hub in an early vote before its reservation was saved. The next leader drew it again. | A seed with faults | Such a vote waits for the log. |
| A pool's verdict overtook a share of the same turn, which then fell short for ever. | A timed seed | Those verdicts leave after the shares. |
| A sketch named a cell by its old index, so items for a `variable` went to the dead letters. | One seed of 2,000 | Ends are numbered first. A third of the folded seeds now put rules beside a fold. |

## Figures

`Hub`, among the simulator's tests, runs `Lockstep` at a steady rate. Each pair is without folds and with them. *Kept* is what the hub's leader holds beyond a new one.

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

Groups of five cost more than groups of 50 because they vote early. **Folds do not make a step of `delta` cheaper**: its hub pays for each step, and not for each writer.

## Where runs of steps meet folds

Rounds know of folds in `Needs.meet`, which turns a need into stored holds by `Fold.bind`, and in `Binding`. The planner knows nothing.

| For a run of n on one lane | `bind` should give |
|---|---|
| `PutLane` | One range of a client's seqs, with a bit for each that is dropped, and a range of step ids for those. |
| `Pool` | A run at each port, all sharing one range of values. The leaf then pays for each port once a run. |

A run should therefore name a lane of an *offered* end, and be logged as a list of runs on stored ends. `Binding` then becomes that list. With 4,000 writers few runs on one lane
are longer than 1, so `delta` also needs a run to be a packed list of lanes at one end, and an offer likewise. A fold makes that possible, since a leaf's steps all use one end.

## A poller hid its pool

A verdict first voided all of a pool's places, and the rest came back under new numbers a round trip later. With takes timing out all the time, a router gave every item to the pool's rival. One timed seed of 1,200 showed it.

| Option | Result |
|---|---|
| Two lanes, for the places with and without closing takes | Not built. Shares under way on the first would use up the second's takes, and rounds would fall short. |
| The mirror renumbers the places as the home will | Not built. Each offer that crosses the verdict would have to be shifted, and a share could not pass a verdict. |
| **The verdict names a question, and the offer gives the limit without its takes** | Places keep their numbers. A step under way lowers the room by one whichever take it gets, so that limit is safe. |

## Expressions at home

| Matter | Choice | Instead of |
|---|---|---|
| A transformer that fails may refuse its put only if the rest of the step could fire. | The put is offered as a value that is not JSON, and the sketch gets one `ResultCheck`, which the hub's automaton takes for a transformer. The home supplies the cause. | A flag on items. Every search and remembered step would have had to test it. |
| A small put can have a large result. | Results count as waiting requests. With no room, only a put that has timed out is transformed. | Refusing that put unseen, which was the first version. Its partner might have been waiting. |
| A buffer's items, or those of a port in an open tree, still crossed the cut to be dropped above. | `Drops` offers the fingerprint alone, and every filter drops that stand-in. | Leaving the item out. Positions would shift, and the source would be lent and returned for each item. An item that passes is now judged twice. |
| `sieve`'s filter ends in `size()`, so all of it went to the library: 4.5% of the engines' and loops' time. | A leading comparison answers where it decides. This was not timed by itself. | Teaching the short cut `size()`, which serves only this filter. |

## Rates

Twelve servers and the load on one 32-core machine, one run of 15 or 20 s each. *Box* was a machine with nothing else on it, whose host took 1.4 to 4.9 cores. *Shared* had a load of 50 to 100, and gave the run 11 to 16 cores.

| Workload | Offered | 0.3.0 | With folds, box | Busiest thread |
|---|---|---|---|---|
| `delta` | 75,000 | 25,000 held | Held, p99 98 | The hub's engine, 64% |
| `spray` | 1,500 | 300 held | Held, p99 95 | None over 35% |
| `sieve` | 150,000 | 60,000 in one run of three | Held, p99 95 | The hub's engine, 52% |

With the cures below and runs in rounds, the box held these for 10 s, once each: `delta` 110,000 (p99 55, the hub's engine at 82%), `spray` 3,000 (51), and `sieve` 250,000 (33) and 450,000 (56).

The column for 0.3.0 also lacks the other gains of this release. In `delta` each writer has its own connection, so a put is a packet each way: 50 µs of the servers' 182, and 50 in the load.
The hub's engine needs about 8 µs, which would allow 120,000. Its profile is flat: planning 34%, deciding 28%, and reading offers and votes 16%.

### Three times as much

| Workload | Offered | Design | Completed, shared |
|---|---|---|---|
| `delta` | 225,000 | Folds alone | 9,900, with seconds of none |
| | | With both cures below | 62,100 |
| `spray` | 4,500 | The same | 4,360 |
| `sieve` | 450,000 | The same | 293,000 |

| Cause, by profile | Cure |
|---|---|
| 333 writers with 512 KiB each in flight pass a shard's 64 MiB. The Java client sent every rejected put again, and built an exception for each. The network threads did little else. | A rejection cuts the writer's flight to what was accepted. |
| Each lane could offer 4 MiB, so the hub mirrored up to 700 MB. Half of its engine's time went on receiving them. | An end's waiting lanes share 8 MiB, beyond their first items. |

On the box, `delta` then completed 113,600 and `spray` 4,515. The two cures were not timed apart. The first guess was to stop reading such streams sooner, but a server pauses a stream for only half a second.

## Did folds slow `funnel`?

One run each on the box gave 67,200 steps a second for 0.3.0 and 54,500 with folds. The p50 was the same, and the p99 rose from 11 to 22 ms. The suspect was that all of a leaf's rounds now follow each other at one end.
`Lockstep` ran 120 such writers on 12 shards for 4,000 ticks:

| Logs | 0.3.0 | Now, without folds | With folds |
|---|---|---|---|
| Steady | 52,521 | 52,521 | 52,521 |
| Uneven | 47,682 | 47,682 | 47,587 |
| Uneven, and servers pause | 43,786 | 43,786 | 43,415 |

So the protocol explains under 1%, and the cause is open. On the shared machine the compilers still took 1.15 cores after 25 s, against 0.64 in 0.3.0. The young generation is also five times as large, and is first touched under load.

## Trees that span fragments

The planner cuts a region only at pins. `delta` and `spray` give a star at every size that was tried: 40 groups of 20 or 200, on 12 or 48 shards. Deep trees need a second spread level.
If that has shards to itself, the root already knew one end for each group. But where groups of different middle nodes share a shard, that has two neighbours, and nothing folded.

| Option | Verdict |
|---|---|
| A middle fragment offers its whole subtree as one end | Not built. It would have to split shares and sum up votes, and a leaf in doubt could no longer ask the coordinator about its own share. It saves the root one end for each group. |
| A home plans through its own folds | Not built. Its ports would have two planners, for drops and verdicts too. |
| **Fold wherever the home never has to plan** | The compiler checks that the root takes part in every step across a cut (`Centres`). Then no other fragment decides one, in any tree or partition. It marks those as `relaysOnly`, and they fold like leaves. |

A fold may now share its node with other wires, so a middle node's own group folds too. With 32 writers or more, the readers' fragment becomes the root if that lets all fold.

The earlier figures put the hub on a shard of its own, which the planner never did: it joined a group. It now leaves 32 ports or more if its site has a spare shard.
With more groups than servers it still shares its thread with some, since `spread` must use every machine.

`benchmarks/hub` compares 8 groups of 50 with 8 of 500, around a hub with its own shard. This is one run on a busy machine.

| Shape | Time for a put | Allocated for a put | Kept, KB |
|---|---|---|---|
| `delta` | 0.95 times | 1.03 times | 336, 362 |
| `sieve` | 0.98 | 1.00 | 223, 231 |
| `spray` | 0.92 | 0.99 | 45, 45 |
| `delta` in three levels, on shared shards | 0.89 | 1.06 | 622, 686 |
| `spray`, likewise | 1.08 | 1.00 | 51, 51 |
| Those two if only leaves fold | 1.15 and 5.5 | 1.06 and 9.6 | 1,113, 6,150; and 1,390, 11,121 |

Its first version gave 1.48 and 4.8 times the time for the two `spray`s, at equal allocation. All engines share one thread there, so 4,000 readers pushed the hub's data out of the processor's caches.
It now empties those in each tick for both sizes. That makes the small groups' times two to seven times as long, so allocation is the sharper measure.

## What remains

1. **Waiting clients cost the hub memory**: a lane and an item each. A window of the oldest lanes would break the order by age, unless the hub waits at its edge.
2. **Open trees.** Some fragments with two neighbours, the root's own ports, filters in front of takes, and ways that part and rejoin, as in Quaymark's `gate`. To fold the first two, a planner must bind folds in its own steps.
   With more groups than shards, some share the hub's, and its engine pays for their ports as any home does.
3. A replicator of over eight ports votes a commit later than before. Under a router, a pool gets its age back only a round trip after each step.
4. A put's verdict waits for its expressions, and for those of the puts ahead of it in its fold.
5. No seed was seen to make a fold a reason, and `spec/loans.pml` lacks pools. No test catches two bugs that were planted by hand: no `followsLastHolder` at a fold alone, and no look at a pool in `Sight`.
6. The Python and TypeScript clients were not tried under such overload.
