# Chunks before snapshots

## The problem

Raft counts a copy that acknowledges a record as holding everything up to it. With [chunks](chunks-on-copies.md) that was false after a fetched snapshot,
and [one lost disk lost items](bugs/snapshot-drops-second-copy.md).

## The rule

A fetched snapshot stays a draft until the chunks that it lists are saved. Until then the copy keeps its own log and snapshot, and acknowledges nothing new.

Only this option was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| Keep the replaced log aside, and rebuild chunks from it on demand | It needs a second state machine in the heap, and cannot tell which of that log's last records were committed. |
| Wait only if the copy has a log to lose | An empty copy would count towards a majority that lets another copy leave or drop its log. |
| Put the list of chunks in the snapshot's label | It is a new format, and a 0.4.0 leader would not send it. The follower scans the draft instead, one record at a time. |

## What follows

- The leader pins nothing. A chunk is no longer awaited when no server offers it, and a majority of the shard's copies, not counting this one, say that they lack it.
  The shard is then done with it, or has lost it. A copy that has yet to replay its log answers only for the chunks that it lists.
- If a chunk can be neither fetched nor given up, the copy starts again with the leader's latest snapshot. What it has fetched stays pinned.
- A copy that is short of space first deletes the chunks that the draft does not list. Otherwise a drained backlog could keep its successor out for good.

## The cost

With one copy down and another catching up, a shard commits nothing until that one has the backlog, at up to 128 MiB/s. ([Hollow copies](hollow-copies.md) have since ended that wait in most cases.) A copy cannot catch up with a backlog that grows faster than it fetches.
If the leader's file is damaged too, the shard waits for the absent copy, which may have the only one, or for `recover`.

The simulator shares one set of chunks among all copies, so it does not check the rule. It checks that the scan finds exactly the chunks of every snapshot.
