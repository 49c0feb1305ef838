# A change waited for a dead server, with its connector stopped

An independent model tester of changes and moves found it in 0.2.0. Soon after a server died, a queue was given `durability: site`, and
served nothing until the server returned (`faults/progress/change_waits_for_dead_server.py`).

## Cause

The new shard's copies were placed as if every server were there, and a shard first forms only with all of them. The change passed its point
of no return without having heard from that shard.

## Fix

Copies go only to servers that can take them now, and the deploy is refused if there are too few. A change also hears from the leader of
every new shard before it freezes anything.

## Cost

One more round trip for each change.

## Tests

`ChangeUnderFaultsTest.aChangeThatNeedsAShardOnADeadServerIsRefused`.
