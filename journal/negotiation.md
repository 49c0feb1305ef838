# How fragments negotiate a step

The manual has [today's rules](../docs/internals/rounds.md). This page has the reasons.

## The problem

A cut region must fire every step that the semantics allows, on any graph of fragments, with messages between
neighbours only, at tens of thousands of steps a second over 4 to 12 ms links. Three facts rule out the obvious designs.

- Agreement between pairs is not enough on a cycle of fragments. A replicator into an asyncdrain has a partner row in each
  neighbour and no flow.
- A subtree with 25 wires leaving it has 2^25 colourings, so an offer cannot be a table.
- A round costs two commits and a round trip, about 25 ms across sites. One step a round is 40 steps a second.

## Options

| Option | Verdict |
|---|---|
| Racing initiators, each searching through its neighbours, one step a round | Rejected on the arithmetic above, then [built and measured](textbook-negotiation.md): 57 steps a second along the corridor against 44,953, and level on a ring of philosophers. |
| Offers as lists of moves, with counts | Rejected on paper. It explodes on a cut broadcast, and counts cannot say that two wires draw on one request, or which item a far filter would pass. |
| Offers as residual rules plus windows of requests | Chosen, and built in 73cae48. |

An offer is the fragment's rules with runs of syncs erased, sent once, and then numbered windows of what waits at its
ends. The parent runs the same automaton over its own rules and the offered ones. A cycle of fragments needs nothing
extra, because a wire outside the tree is two halves with one number, which meet wherever both are in sight.

The price is that an ancestor learns its subtree's rules, and evaluates the subtree's filters for the steps that it
decides. It is not a fixed coordinator of the region: what closes lower down is decided lower down, and when the root is
cut off the rest find another. Hiding more, by projecting inner wires away, would save memory only.

## Decisions inside that design

**Items ride with offers.** The other way, sending predicates to the items, needs a verdict for every predicate that an
item could meet and fails on a transformer between two cuts. With items in sight the decider computes each step whole,
so phase 2 has no data flowing towards the decider, and is one pass down and one pass up. A fragment checks by
fingerprint that the item is still the one offered, since a client may repeat a `seq` with another value after its
connection has closed.

**Everything is a lane.** A client's puts, its takes, a buffer's items and its places are all windows of absolute
numbers. A need is then "position i of lane l", an offer is idempotent, and local steps, mirrors and prepared shares share
one kind of hold.

**Relays keep nothing.** Nested two-phase commit needs a round id for each hop and a commit at each, which over 40 hops is
40 commits. Here a share carries its route, and only fragments with state in the step log. One id for the whole round is
safe because no middle fragment ever makes up a prepare: it can only copy one.

**One chain holds an end at a time.** The first idea was to let any number of deciders hold counts of places. It is not
serializable: two deciders can prepare two buffers in opposite orders, and their commits can arrive in either. Only the
decider's own sinks are held by count, since they are bound at the instant of the decision.

**A round names the round before it.** Checking positions is not enough. A lossy sink has no position, so a round could
line up behind an orphan whose abort was lost, and commit with a gap before it.

**A folded lossy decides at its sink.** With "no take waits" as a reason checked in phase 2, every take that arrives
cuts the run, and 25 readers at 2,000 takes a second would cut nearly all of them. Reasons remain for the general case,
and make progress there because each failure is a new request that the next attempt serves.

## What the simulator found

- One budget of portless steps for a whole part let a spinning region starve the part's ports. Now only the region that
  overdraws it rests.
- A lossy sink without a reader reported that it had never waited, and a router never chose it.
- With a priority's high input out of sight, the search jumped back past a router's choice and missed an allowed step. It now tries up to 32
  other choices, so a region with more can still wait for the unseen part.

## What the independent check found

On new clusters a cut merger sometimes served its second-oldest writer last. That writer's first vote, from cold code, came
after the decider had given its take to another, and the lane of a failed round went to the back of the queue. It now gets its
place back. That left a swap of neighbours in 3 of 16 first rounds. Starting the running average of a vote's time at 150 ms
failed `FairnessTest`: it decays too slowly, so a silent leaf held up other writers for over 100 ms. Instead a fragment's
first vote alone may take 300 ms.
