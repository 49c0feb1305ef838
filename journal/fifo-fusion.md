# Chains of fifos run as one buffer

## Problem

`dispatch.treo` has 14 conveyors of 20 `fifo1`. Taken as written that is 281 buffers and 282 regions, and each order makes 19 hidden moves
along its conveyor, each a step with effects to log. No client can see those moves.

## Options

1. Keep every fifo. Nothing to prove, but an order costs 22 steps.
2. Fuse a chain into one buffer with the summed capacity (770730b). Dispatch has 15 buffers, and an order costs 3 steps.

These are counts from the plan. Option 1 was not timed.

## Why it is faithful

A link in a chain is a run of nodes that each have one writer, one reader and no port, joined only by syncs. Its move is a step of a
region by itself, enabled when the fifo before it has an item and the one after it has room. Any enabled step may fire, so one legal
schedule makes every such move at once. Then the items are always packed towards the reader, and with n items in K places:

- the last fifo has an item exactly if n > 0, and it is the oldest;
- the first fifo has room exactly if n < K.

That is `fifo<K>`. Both facts hold at once, so it also covers a chain whose ends are in one region and which takes and gives in one step:
in the chain these are different fifos. "Full" and "empty" are exact too, so they stay valid as reasons for `lossy` and `prioritymerger`.
Fusing removes only schedules in which a move is late, such as a `lossy` losing an item while the chain has a gap.

- **Initial items** are ordered from the last fifo to the first, which is the order in which they would leave.
- **A closed ring** has no first fifo. It is opened at the first one written and becomes a buffer that feeds itself. That turns exactly
  if 0 < n < K, as the ring does.
- **A pinned node** is never moved, so it ends a chain unless the nodes on both sides are pinned to its shard.
- Fusing comes before placement. Placing first could split a long chain at a `fifo1`, which passes one item in each round trip.
- The sum stops at the largest capacity of a fifo, so the engine sees no buffer that a user could not have written.

## Cost

Tapping a chain in the middle makes two buffers, and only one can [inherit the items](redeploy-matching.md). So that change can be deployed
only while they fit there.
