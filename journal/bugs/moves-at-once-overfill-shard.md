# Moves at once overfilled a shard

An independent model tester of changes and moves found it in 0.2.0. Eleven queues of 30 MB were moved to one server at once. None was
refused, and servers died (`faults/isolation/moves_at_once_overfill_shard.py`).

## Cause

Each move read the target's room and reserved nothing, and a shard counts an arriving part only once it runs.

## Fix

Every move and change passes through the catalog's leader, whose `Room` keeps what it has promised until the connector is settled. A new
leader counts the moves and changes that it finds under way by asking their sources.

## Cost

A part that has just arrived is counted twice until its move has settled, so a move may be refused that would pass a moment later.

## Tests

`RoomTest`.

## What is left, and what was set aside

A moving connector runs on. [What it gains](../unreserved-memory.md) meanwhile is weighed at the target.
