# Partitions in the cluster

Eighty small machines held 600,000 puts a second while the mean server used half a core: the two hottest connectors each ran on one thread, behind one uplink.
Partitions divide both. This page is about the servers' side. [The rules](../docs/internals/partitions.md) are in the manual.

## What stands for the whole

| Option | For | Against |
|---|---|---|
| Partitions as parts of one deployment | One row, one rollout | A layout has one part for each shard and one place for each port. A change would pause all. |
| A row for the family, beside those of its members | One place for the count and the key | A second table that backups, restores, pruning and the merge after `recover` must keep in step with the first |
| **Only the members' rows, found by their names** | Nothing to keep in step | A look at all members costs a walk over up to 1,024 rows. |

No earlier release allowed `@` in a name, so the third needs no conversion.

The first deploy is one edit. N ordinary deploys would have been less code, but a refusal for memory at the 700th would leave 699 running. A layout's id is the version that
recorded it, so that edit raises the version by N.

## One stored definition

A definition has a plan, and a plan names its connector, its id and its shards in every fragment.

| Option | Verdict |
|---|---|
| Store the connector once, and plan again at each read | A later release's planner may give other parts than those that run. |
| Keep equal definitions once, with only the name and id blanked | One for each choice of shards: 80 on 80 machines. |
| Plan one partition, and relabel it for the others | It needs a second placer, which must know sites, `spread` and durability too. |
| **Plan each, and relabel its shards to 0, 1, … for storage** | The planner stays the only placer. Partitions that are cut alike share their bytes, wherever they run. |

The bytes are interned weakly, so no count of uses is kept. Each edit of a change carries them again; snapshots and heaps have them once.

## Changing the count or the key

The first design logged the new layouts before the pause, so that any leader could finish. That needed a waiting state for partitions that do not exist yet, a barrier between
rollouts, and a way back for both. It was dropped on paper, for a simpler rule: `Pausing` belongs to the call that wrote it, and any other leader resumes. The call's repeat begins again.
The decision is then one edit, after which each row goes on alone.

Generations end in the new part, before it thaws, and not in the old. Ending them in the old would have shut a stream out of its own outcomes at a partition that is gone.

A log that was empty let the change through, and lost its subscribers and offsets. Carrying them over would take the path of an ordinary change, which one partition can call off
after the others have gone on. So a log that has been used refuses it.

## Where a route is checked

| Option | Verdict |
|---|---|
| At the server that takes the request | Its view may be old, and it cannot tell a repeat. |
| In the engine, for each put | It would read each item on the thread that limits a connector. |
| **On a network thread of the leader; the engine only judges those that fail** | A session opens only if the view and the part agree on the partitioning. |

A wrong guess: that a put behind a misrouted one in an HTTP batch could simply get a timeout of 0. If the misrouted one is a repeat, the next is then refused for a timeout that has not passed.
The session now notes the first put that it really rejected.

## The balancer

It weighs parts and knew nothing of partitions. Its move towards a connector's clients would have drawn all partitions to one site. That move is now left out if it spreads them less evenly,
and a move for relief counts half if it does. A ban was rejected: with as many partitions as machines, no slow machine could shed one.

It also evened out only processors, while on small machines the uplinks gave out first. The table has the most that a server sends, over the mean, in the balancer's own
model of 80 two-core machines (`BalancerTest`), with Quaymark at 1,500,000 puts a second and a partition for each 25,000. Each figure is over eight seeds.

| Balancer | Uplink, mean and worst seed | Busiest processor, over the best possible | Moves |
|---|---|--:|--:|
| As it was | 1.52, 1.58 | 1.27 | 69 |
| Settling for 60 s, not 16 | 1.52, 1.58 | 1.27 | 72 |
| A byte costs 8 ns, not 3 | 1.45, 1.51 | 1.29 | 65 |
| A machine's strain is the greater of its processor's and its uplink's | 1.22, 1.27 | 1.34 | 101 |
| **Both strains count in the stress** | 1.21, 1.28 | 1.29 | 88 |

At 1,000,000 it is 1.38, down from 1.65. Without partitions one connector sends 2.6 times the mean wherever it runs. Weighing uplinks there gained nothing, and in one seed of 24
a slowed machine kept its large part for 23 s in place of 11. So they are weighed only while no part sends over twice the mean.

### Too many moves

On 80 real machines at 1,500,000 it made 190 to 330 moves in each first minute of load, also on a cluster that it had already evened out, and 60 to 190 a minute later on.
The host took 0.6 to 1 core from about a sixth of the machines at any time, each for under a minute. Relieving those needs three moves at once all the time, and three moves
counted as a shift of the load, after which the whole cluster is evened out closely. So it never left that mode.

A shift is now measured: a tenth of the load has passed to other parts since the last evening out, or servers have come or gone. A rate that rises everywhere is none.
In the model, with a ramp of 30 s and such thefts, over four seeds:

| | Moves in the first minute | Moves a minute later on | Load that is paused in a minute | Work on badly overloaded machines |
|---|--:|--:|--:|--:|
| Three moves are a shift | 152 | 139 | 58% | 6.7% |
| **The shares must have changed too** | 52 | 66 | 31% | 7.3% |

The busiest real server sent 1.6 to 1.9 times the mean, before either change. Part of that is right: machines that had lost their cores had been emptied, and counted in the mean.

## The oracle

A third of the cluster simulator's seeds add a name that is deployed now whole and now in up to three partitions. Its clients guess partitions and follow 421 and 412.
The model orders every 421, 400 and completed put against the deploys, with a hash of its own. In two of five of those seeds the connector also has a `jobs`, a `join` and a `delay`.

Four planted bugs were run on seeds that all have partitions:

| Planted | Seeds that fail |
|---|---|
| No route is checked | 6 of 12 |
| No generation ends | 4 of 40 |
| A ticket lacks its partition | 6 of 40 |
| The partitions are not counted again once they have paused | 0 of 100 at first; 4 of 24 once the audit raced a put with the deploy |

It knew neither retired names nor logs nor readers that take ahead, and each met a [bug](bugs) that other tests found.
