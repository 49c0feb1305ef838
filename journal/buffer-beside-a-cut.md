# A buffer that negotiated steps fill

## The problem

`handoff-cut` held 20,000 puts a second, and the aim was 50,000. Its 1,024 places were [split](speed.md) between two sites, and each went
round through two commits and a round trip. No tuning gets round that: while the two ends are decided on different shards, a buffer passes
its capacity once in each round trip.

## Options

All ran at fb90fe1 with switches, on a quiet 32-core machine, offered 50,000 a second. There was one run of each, of 8 s (15 s for the last).

| Design | Commit | Completed | p99, ms |
|---|---|---|---|
| Split, with early votes | | 23,110 | 7,930 |
| Whole at the writer, its reader across a cut; with early votes and expected places | a885d21 | 43,770 | 1,679 |
| Whole, with the hub placed beside the buffer's reader | 8eb2909 | 36,096 | 4,424 |
| The same with [early votes](early-votes.md) | 9b6a824 | 50,624, working off a backlog | 253 |
| The same without them, but planning on expected places | b43d31d | 50,044 | 62 |
| All three, which is what stays | | 50,045 | 53 |

A whole buffer alone is not enough, because a place was reserved for the length of its round. Planning on the places that the reader is
about to free ends that. It is off while the buffer is over half full of items, so a slow reader sees no change.

Counting waiting takes as places was rejected on paper. A take would be held before any item existed, and could not time out while the
writer was cut off. Keeping the buffer at its writer also leaves its reader nothing to drain in a partition.

## The price, and what is left

The hub now runs wherever the buffer's reader is pinned, and has one more voter. In `handoff-cut` that is the far site, so at 15,000 a second
the p99 is 40 ms where it was 35. The planner does not know the round trips, and the near site had been luck.

A buffer whose two ends are both pinned apart is still split, and still passes about 23,000 items a second in 1,024 places over this link.

## The rules as built

A coordinator plans on the places that a buffer's reader freed within a vote's time and 25 ms as if as many more were free, and binds them when it
decides. If they do not come within two round trips, or three if some have, it commits the steps that fit. A tentative step's item is not visible to later steps at a buffer's other end, so a `fifo1` that is filled and emptied
across a cut allows one step a round.

While rounds rely on a buffer's being empty or full, its other end is blocked. A step that needs that end waits for them while their coordinator is in reach,
and no further round may rely on the buffer meanwhile. If two regions could so wait for each other, the share of the one with the higher number is refused. The buffer then waits two round trips for its next try.
