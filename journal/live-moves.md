# Moving a running part

The manual has [today's rules](../docs/internals/moves.md). This page has the reasons.

## Problem

Release 080e06c could move a connector only by deploying it again. That froze all of it, polled until its rounds had ended, passed its
contents through the catalog's leader and committed in the catalog, all while its clients waited: 1.3 s for a hot connector. A balancer
needs many moves a minute, each with a wait of 250 ms at most. In the way was that a fragment's name was its shard's number, in cuts,
buffers, routes and rounds, and so in every stored log.

## Options

Only the chosen ones were built. The others were ruled out on paper.

| What moves | Why not |
|---|---|
| A fragment, with an id of its own | A whole buffer joins two fragments in one store, so a move would have to split it. Every stored part would need migrating. |
| A part, drained first, with every other part rewritten to its new shard | Rounds pass through parts that are not its neighbours, so all of the connector would have to drain. |
| A part, named for ever by the shard on which it was deployed | Chosen. What 080e06c stored is a part that has never moved. |

With names that last, a move can be a failover: the part's term is its number of moves, and then its shard's term. Rounds in doubt, kept
commits and pledges travel like any state, and phase 2 needed no new rule.

| Who decides the owner | Why not |
|---|---|
| The catalog | Its commit and two calls lie in the pause, and the part stays frozen while the catalog has no leader. |
| The target's log | The source must then ask before it can run on, so a dead target stops a part that never left. |
| The source's log | Chosen. Before the seal the source needs nobody. After it, the part waits for the target, as it would a moment later anyway. |

| How the state travels | Why not |
|---|---|
| Calls between servers, as in a change | The simulator does not run them, and the last changes would wait for a call. |
| A snapshot, then the log's records | A record mixes all parts of its shard. |
| The engine's own link: a copy, then each effect as it is written | Chosen. A session's order and its resets are all the bookkeeping. |

Effects go before the source has saved them. That is safe because only the same term can send the start, and only after its seal is saved.

Clients are redirected when the target says that it runs, not when the seal is saved. That costs one round trip. A client that came
earlier could not be told from one that had come by chance, and would be sent back.

A change of a connector keeps its freeze, since buffers must be matched and counted while they stand still. It shares the packing of
pieces with a move, and its new parts now fetch from the old shards themselves.

## Measured

`benchmarks/move 10000`: Quaymark's manifest at 10,000 puts a second, on six servers with round trips of 4, 10 and 12 ms. They shared one
32-core machine whose load average was 70 to 115, so these are rough. Each figure is the longest wait of a put around one move.

| Connector | Servers | Commit | No move | Moves, in ms |
|---|---|---|---|---|
| Whole | New to load and to moves | 2441965 | 30 | 453, 277, 141, 307, 91 |
| Cut across three sites | Warm | 2441965 | 51 | 166, 121, 73, 92, 128, 121 |
| Whole | New to load and to moves | With `TrialMove` | 41 | 293, 199, 92, 161, 338, 208 |
| Whole | Warm | With `TrialMove` | 41 | 179, 97, 116, 116, 134, 117 |

With `TrialMove` and 4,000 puts a second over 41 connectors, one that held 54 MB moved three times, in 1.6 to 1.9 s each. The longest waits were
176, 193 and 264 ms, against 50 to 60 in quiet seconds. Then 80 `move`s of the others, eight at a time, took 5 s, and the longest wait was 258 ms.

The pause is three commits in a row: the seal, the start, and the repeated put. A server's first moves cost more. `TrialMove` therefore runs
one on scratch engines at both ends first. The runs above are too noisy to show how much that gains.

## What went wrong

- The first `move` hung on real servers although the simulator passed. Its call had the name of the one that moves a shard's copies,
  and the later handler replaced the earlier without a word. Two handlers with one name are now an error.
- The simulator's first failures were in its own new check. A copy rebuilds the marks of rounds in another order, which means nothing.

## Not done

`move` of a connector whose free regions lie beside pinned ones, or on several shards, changes which fragments share a part. That is a
redeploy, with its pause. The balancer never needs it.

## What the command moves

Its items, cells, outcomes and saved requests go with it, and its clients follow by themselves. It runs on while they are copied, and
then pauses for a few commits and round trips, however much it holds. `benchmarks/move` measures that. The [balancer](../docs/operations.md#moving-and-balancing)
moves connectors in the same way, and leaves this one alone until it is released. A later deploy keeps it on that server too.

A backlog on disk follows after the pause, in a change too. The connector runs meanwhile, but may need a server of its old shard to read an item.
The command waits up to 25 s for the copy. Until that ends, the connector takes no other change than `undeploy --force`.
That still waits for the kept outcomes to be copied, unless you add `--forget`.

| The connector | What moves |
|---|---|
| Runs on one shard, and its placement rules allow the server | All of it. |
| Has regions that no rule touches | Those, and with them what a rule ties only to the server's site. If they must be gathered from several shards, or taken from beside nodes that stay, the whole connector pauses as in a change. |
| Has only regions that rules place | What is tied to the server's site, if anything. |

A move is refused, and the connector runs where it did, if the server is down or drained, has no shard, lacks the memory or the disk, or cannot keep up
with the connector or reach the rest of it. A failure during a move loses nothing: the move finishes, or is called off. Until the shards
at both ends answer again, the connector's state is `moving`, and it cannot be changed or undeployed.
