# The choice of a root

**Problem.** Three [waits that remain](loans.md#what-remains) come from a fragment that decides or relays a step in which it has no part. The cheapest cure would be a better root, so the compiler was made to take each shard in turn.
All figures are from `Lockstep`. Nothing of this was kept.

## A cut-off rival

B's writer feeds readers at A and C, and C's writer feeds A's reader. Two of the shards keep a stream going, and the third competes for one of its ports until it is [cut off](cut-off-rival.md).

| Of 12 cuts, the stream's reader goes on after | Root at A, as today | At B | At C |
|---|--:|--:|--:|
| From B to C | 6 | 12 | 12 |
| From C to A | 12 | 5 | 12 |
| From B to A | 12 | 12 | 7 |

Whichever pair lacks the root waits. A cure must let participants finish a round without its coordinator, which changes what a vote means, and so the protocol and its models.

## A ring's detour

`RingTest` has five steps, each along two wires of a ring of five. With each of the five roots, exactly one of them takes the long way. A step that avoids it needs a tree of its own, and loans rest on there being one.
The shards on that way are reachable and lie on the step's route, so promise 5 allows the wait. Most rings are now [meshes](meshes.md), which have no detour.

## Gaps in a far high stream

A high writer and the reader share a shard, 80 ms from the root, where three low writers meet. While a low put waits, the root decides the high steps too. Each high put then waits for a round trip, so the gaps between them close.

| Low puts in 10 s, beside a high put every | 20 ms | 60 ms | 100 ms | 200 ms |
|---|--:|--:|--:|--:|
| Root as today | 0 | 0 | 18 | 28 |
| Root at the high writer | 59 | 59 | 59 | 59 |

This root cures this shape. It can serve only one high writer's shard, and only where the reader is too, and it takes the root from where the writers meet or a `join` needs it.
A cure for all shapes would lend the low put downwards, to be used in the next gap. Loans only go up. `SpoiltAbsenceTest.aLowPutUsesAGapInAFarHighStream` is expected to fail.
