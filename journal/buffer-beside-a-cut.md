# A buffer that negotiated steps fill

The manual has [today's rules](../docs/internals/rounds.md#at-a-buffer). This page has the reasons.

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
