# Checking histories

The manual has [today's rules](../docs/internals/verify.md). This page has the reasons.

Clients see only steps at ports. A checker has to guess the order of concurrent steps and all hidden moves. Quaymark's `dispatch` has 21 hidden
moves an item, one of them a choice among 14 conveyors that shows only when the item is taken.

## The search

It goes depth first and remembers states. Three things keep it near linear:

- **Forced moves.** If a region can only make one move next, whatever its neighbours do, that move is made with no branch. Chains of buffers vanish.
- **Foresight.** A move is dropped if it takes the last copy of an item away from a port that got it later, or puts items into a buffer in
  another order than they came out.
- **Steps by propagation.** Items are pushed forward from their origins, so a step costs what flows. The reference's tables are only the oracle.

A stuck search says little and may not finish, so the history first goes through the live checker, which names lost, doubled and reordered items.

| Order of concurrent puts | `dispatch`, 3 clients a port, 100,000 calls, up to 400 overlapping |
|---|---|
| By their own answers | Stopped after about 45 s |
| By when their items are taken, carried back along each client's order and real time | 17 s |

With one client a port it took 9 s either way. All times are from a 32-core machine with a load average of 50 to 110.

At e79a39d, a real Quaymark history of 1,158,870 calls, with a server killed in it, was explained in 31 s, reading included.
Three takes deleted from another real history were each reported.

Still undecided on real histories, with two clients on every port and full buffers: two buffers merging into a third, the same through a priority
merger, and a transformer that maps all items to two values. Making puts wait their turn took the first from step 238 to step 499 of 3,852,
and no further. With one client a port all three are explained.

## When a request was surely waiting

A client's record cannot show that a take had arrived, so no loss is provably wrong. The options were to check nothing, to count from the sending
(which blames every honest race), or to assume a bound. The bound is 2 s, the promised length of a failover, and only requests that were
answered in the end count.

## Wrong guesses

Both were found by random histories from the reference, and both have a test now.

- Moves at one instant need trying only when one is ruled out alone. No: two can each be allowed, and each take away the other's reason (seed 19280).
- A cycle of reasons that runs with the flow means that no item can arrive. Not through an automaton, which may give a constant back to its own
  input. Here the search was right and the tables were wrong (seed 15939).

After both fixes, 100,000 random histories gave no false alarm, and 19 were undecided.
