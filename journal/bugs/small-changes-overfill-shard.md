# Small changes overfilled a shard

An independent model tester of changes and moves found it in 0.2.0. Queues of 15 MB were placed on one shard, one after another, until its
servers died (`faults/isolation/small_changes_overfill_shard.py`).

## Cause

A change that brought under 16 MiB never asked the shard for its room. Nor did a deploy that inherits an undeployed name's outcomes.

## Fix

Both now always reserve their room, as [moves do](moves-at-once-overfill-shard.md). What stays on its shard needs none.

## Cost

A round trip to each old and new shard, while the connector is frozen.

## Tests

`RoomTest`.
