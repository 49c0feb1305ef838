# Meshes

**Problem.** In `ring`, each step needs two neighbours. On 12 servers one quay completed 2,636 puts and another 656, and the median put took 48 ms, though no round trip was over 12.
The first guess was the [detour](choice-of-root.md#a-rings-detour). The larger cause is a rule of [loans](loans.md#the-rules-as-built): a fragment decides every step at an end that it needs, and so needs those steps' other ends too.
Under load that spreads from rival to rival, until the root decides the whole ring along a path through all of it.

## Options

| Option | Verdict |
|---|---|
| A better root, or a tree of less depth | [Tried](choice-of-root.md). It moves the wait. |
| A tree for each fragment | On paper. Loans by height need all who want an end on one path. |
| Each home lends its ends to the oldest step that it sees, and nobody asks | On paper. If a home sees a step that its decider does not, as when a link is down, the end is lent for ever. |
| The [textbook's](textbook-negotiation.md) probes | Built earlier. It is local, but does one step in a round. |
| **Each source's home decides its steps, and bids for their ends by age** | Built. Phase 2, the offers, the search and the verdicts are those of the tree. |

## The rules as built

| Rule | Why |
|---|---|
| **See.** A fragment mirrors all that a step through it may touch. The compiler finds that by a walk which never turns from one writer of a node to another, nor between a router's outputs. | It can then decide its sources' steps, and say that a take of its own has none. |
| Offers go along every way that such a step may take. A fragment uses the shortest, and keeps the others. | A step must not depend on a fragment that it does not touch. |
| **Decide.** A step is decided at the home of one of its sources. If it has several, all try, and the oldest wins. | Nobody needs to agree on who decides. |
| **Bid.** A fragment bids for its step's ends with the [logical time](logical-time.md) since which the request has waited. A take's time counts once a source of the step has passed it. | All homes then order two steps alike. |
| Bids are part of a fragment's offer. | They come and go with its mirror, so no home keeps one for a fragment that is lost. |
| A home lends an end to the oldest bid, at once. Without a bid the end stays where it is. | A stream without rivals asks once, and an idle holder delays nobody. |
| A bid stands until its round is decided, or has let go after falling short. | The end is of no use to a rival before that. |
| **Yield.** A step that is outranked at one end bids for that alone. Patience waits for no such step. | A waiting step would otherwise keep its neighbour waiting, and so on round the ring. |
| **Go along.** In the turn in which a step gets an end, younger ones use it too. They leave the rival one take. They pass no rival that waited while the end had nothing, unless they came within a vote's time of it. | Strict order allows one step for each round trip. Those who had to wait for a take still get them in order. |
| **Watch.** A waiting source bids for one far sink that each of its steps lacks. Such a bid counts only while the sink has room. | A nearer rival would use each take as it came. |
| **Detour.** A participant in doubt whose coordinator is out of sight floods the mesh with a search for it. | A tree would have mended round the failed wire. |

## Wrong guesses

| Guess | Found by | Cure |
|---|---|---|
| A bid can end with its round. | A timed seed. Two rivals' rounds fell short, and each took the other's ends while those were letting go. | It stands until then. |
| A step is as old as its source. | A timed seed. A take starved, since its neighbours kept both of its sources young. | A take that has been passed counts. |
| A home refuses the shares of a holder that has lost its loan, as in a tree. | A timed seed. An older step came and went with a polling reader, and spoilt every round of a younger one. | The first share to come gets the end. |
| Patience needs no change. | `MeshTest`. Behind a paused fragment, each waiting put kept the next one's store, four fragments deep. | No wait for a step that is outranked. |

## What remains

1. **Regions that keep the tree.** A `lossy` would need its takes' homes to know when a step is being tried again. Priorities can depend on the whole region. Spouts and rules have steps without a source, and only a join's shard knows its room.
2. **A turn is a whole round.** An end belongs to one coordinator at a time, and its pledge with it, so a rival's first round has no early vote. Small rings and grids are fair now, but their nearest writers were quicker under a root.
3. **A line of fragments** has the same rivalry as a ring, and keeps the tree, whose messages were not to change.
4. **The bound is not proved.** A step yields only to older ones, but those may yield and return in turn. The simulator has not found a chain that breaks 2(k + 2) round trips.
5. No fragment of a mesh [folds](folds.md).
