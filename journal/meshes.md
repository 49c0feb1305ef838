# Meshes

The manual has [today's rules](../docs/internals/meshes.md). This page has the reasons.

**Problem.** In `ring`, each step needs two neighbours. On 12 servers one quay completed 2,636 puts and another 656, and the median put took 48 ms, though no round trip was over 12.
The first guess was the [detour](choice-of-root.md#a-rings-detour). The larger cause is a rule of [loans](../docs/internals/loans.md): a fragment decides every step at an end that it needs, and so needs those steps' other ends too.
Under load that spreads from rival to rival, until the root decides the whole ring along a path through all of it.

## Options

| Option | Verdict |
|---|---|
| A better root, or a tree of less depth | [Tried](choice-of-root.md). It moves the wait. |
| A tree for each fragment | On paper. Loans by height need all who want an end on one path. |
| Each home lends its ends to the oldest step that it sees, and nobody asks | On paper. If a home sees a step that its decider does not, as when a link is down, the end is lent for ever. |
| The [textbook's](textbook-negotiation.md) probes | Built earlier. It is local, but does one step in a round. |
| **Each source's home decides its steps, and bids for their ends by age** | Built. Phase 2, the offers, the search and the verdicts are those of the tree. |

## In the simulator

`Harbour`, among the simulator's tests, runs `Lockstep` with 2 ms for a hop and 4 to 7 ms for a commit. Each writer keeps four puts open. Each cell is a tree, and then a mesh.

| Shape | Puts a second | Median wait, ms | Longest | Fairness | Bytes for a put |
|---|---|---|---|---|---|
| Ring of 3 | 724, 378 | 15, 31 | 37, 38 | 0.62, 0.99 | 175, 431 |
| Of 4 | 898, 518 | 17, 29 | 33, 45 | 0.69, 0.99 | 229, 394 |
| Of 6 | 1,001, 784 | 20, 29 | 70, 65 | 0.42, 0.97 | 407, 395 |
| Of 12 | 1,163, 1,728 | 35, 27 | 93, 36 | 0.17, 0.98 | 919, 367 |
| Of 36 | 1,631, 5,135 | 50, 27 | 653, 62 | 0.04, 0.98 | 2,598, 376 |
| Grid of 16 | 1,091, 885 | 31, 73 | 520, 110 | 0.36, 0.87 | 1,753, 2,183 |
| Of 36 | 1,637, 2,548 | 46, 56 | 749, 76 | 0.13, 0.93 | 3,539, 2,143 |
| Pairs of writers, 12 | 690, 1,706 | 72, 27 | 163, 67 | 0.48, 0.91 | 691, 591 |
| 36 | 999, 4,893 | 132, 28 | 492, 84 | 0.24, 0.83 | 3,635, 613 |
| Ring of 12 with `lossy` channels | 650, 1,729 | 24, 27 | 536, 37 | 0.06, 0.99 | 1,342, 375 |
| Ring of 18, five rivals for each end | 814, 644 | 47, 111 | 631, 120 | 0.28, 0.96 | 2,043, 12,927 |
| With eight | 3,845, 422 | 18, 169 | 29, 179 | 0.63, 0.94 | 2,457, 53,936 |

So a mesh is chosen up to five rivals, and not for a ring of three. **A ring of four or six, and a small grid, pay for their fairness** with up to two fifths of their puts.

| The mesh without one rule | Ring of 12: puts a second | Grid of 16 | Pairs | Writers that go on beside a paused fragment |
|---|--:|--:|--:|---|
| With all | 1,728 | 885 | 1,706 | 10 of 12 |
| An outranked step [keeps its other ends](attempts/mesh-keeps-its-ends.patch) | 794 | 425 | 2,148 | None |
| [No step goes along](attempts/mesh-strict-order.patch) | 830 | 270 | 1,191 | 9 |
| A former holder's [shares are refused](attempts/mesh-refuses-shares.patch) | 1,722 | 901 | 1,660 | 9 |

### Who may go along

At first a younger put went along with an older one however long after a rival's bid it had come. Promise 5 serves the longest-waiting first, so stricter rules were tried.
*Passed* is the p99 of how much later than an item a reader's earlier items were sent. The ring has 12 cells, and each cell is the median wait and that, in ms.

| A put goes along | Four open puts a writer | 16 writers a cell, with one each | 500 a second from 64 writers a cell |
|---|---|---|---|
| Always | 27; 0 | 27; 0 | 27; 20 |
| **If it came before the rival's claim was heard** | 27; 0 | 27; 0 | 30; 41 |
| If its writer has waited longer than the rival | 27; 0 | 27; 211, with a fairness of 0.11 | 185; 966 |
| [Never](attempts/mesh-strict-order.patch) | 70; 115 | | |

Strict turns make the order worse for a reader. They allow one put in a round, so queues grow, and a client's next put counts as waiting only once its last is served.
A tree passes more too: with one writer a cell at 500 a second it has 77; 728, where the mesh has 28; 19.

The order cannot be exact while waits stay local. A step that waits for an older rival at one end would have to hold up younger steps at its others, and those have nothing in common with that rival.

### Size

The shapes of `benchmarks/meshes`, in the simulator, have these medians in ms. So the protocol costs no more at 36 than at 12, within a tenth.

| Fragments | 12 | 16 | 24 | 36 | 64 |
|---|--:|--:|--:|--:|--:|
| Grid in rows of four | 71 | 75 | 78 | 75 | 76 |
| Pairs, with 64 open puts | 20 | | 21 | 21 | |

## On real servers

`benchmarks/meshes` runs the same three shapes with a server for each fragment, and 4 ms between any two. All servers shared one machine of 32 cores. Each cell has medians in ms.

| Servers on the machine | Ring | Grid | Pairs |
|---|---|---|---|
| 12, three runs at 5530b951 | 45; 41; 43 | 117; 97; 97 | 39; 33; 35 |
| 36, in the same runs | 64; 44; 44 | 150; 133; 128 | 49; 46; 44 |
| Three clusters of 12 at once, one run | 44; 44; 44 | 127; 125; 125 | 43; 42; 43 |
| One of 36, one run | 40 | 119 | 43 |

The first two rows miss the target, which is a quarter more at most, for the grid and mostly for the pairs. The guess was that a larger grid has more rivals, but its edges meet, and the simulator shows no growth.
With as many servers on the machine for both sizes, 36 is no slower than 12. So the growth came from sharing the machine. Fairness was 0.72 to 0.93 throughout. Nothing has been run on 36 separate machines.

## Wrong guesses

| Guess | Found by | Cure |
|---|---|---|
| A bid can end with its round. | A timed seed. Two rivals' rounds fell short, and each took the other's ends while those were letting go. | It stands until then. |
| A step is as old as its source. | A timed seed. A take starved, since its neighbours kept both of its sources young. | A take that has been passed counts. |
| A home refuses the shares of a holder that has lost its loan, as in a tree. | A timed seed. An older step came and went with a polling reader, and spoilt every round of a younger one. | The first share to come gets the end. |
| A loan that an offer shows can be used. | A timed seed. A put before a router kept trying sinks whose loans had gone, for 14 s. | Bids have serials. |
| A put with no step in the search has none. | A polling seed. The end that it needed as a reason was outranked, and so out of the search. | No verdict while any end is hidden, if the region has reasons. |
| Patience needs no change. | `MeshTest`. Behind a paused fragment, each waiting put kept the next one's store, four fragments deep. | No wait for a step that is outranked. |

## What remains

1. **Regions that keep the tree.** Priorities can depend on the whole region. Spouts and rules have steps without a source, and only a join's shard knows its room.
2. **A turn is a whole round.** An end belongs to one coordinator at a time, and its pledge with it, so a rival's first round has no early vote. Small rings and grids are fair now, but their nearest writers were quicker under a root.
3. **A line of fragments** has the same rivalry as a ring. It kept the tree at first, and is [now chosen like a ring](bugs/lapsing-requests-wait-for-verdicts.md).
4. **The bound is not proved.** A step yields only to older ones, but those may yield and return in turn. The simulator has not found a chain that breaks 2(k + 2) round trips, nor the promised six and sixteen where one or two fragments can decide.
5. Clients that pipeline take turns by rounds, where a tree has them alternate step by step.
6. No fragment of a mesh [folds](folds.md).
